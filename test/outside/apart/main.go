// Command apart checks a grid whose clients are on separate machines, through a mount,
// the Go client and a gateway on each, while something else injects the faults.
//
//	apart record -name n1 -all n1,s1 -site northgate ... >n1.jsonl       on each, until a signal
//	apart read-back -name n1 -site northgate ... n1.jsonl >n1-back.jsonl  after the faults
//	apart judge -skew 5ms faults.jsonl n1*.jsonl s1*.jsonl                anywhere
//
// Its records have the form of `twinfs check`'s, so either can judge them, but it shares
// no code with that. faults.jsonl has an episode for each fault, and may have windows;
// history.go has their fields. Most files have one writer, whose saves are numbered upwards;
// the rest are shared by all. A save is also noted as it begins, so that this judge knows
// of those that a kill cut short.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/outside/way"
)

var (
	name        = flag.String("name", "", "this machine's name")
	all         = flag.String("all", "", "the names of all the machines that record, with commas")
	site        = flag.String("site", "", "this machine's site")
	folder      = flag.String("folder", "apart", "an empty directory in the grid, which anyone may write")
	config      = flag.String("config", "", "cluster.toml")
	credential  = flag.String("credential", "", "the credential's file, for the Go client and the gateway")
	mount       = flag.String("mount", "", "where the grid is mounted")
	gateway     = flag.String("gateway", "", "the gateway's URL")
	certificate = flag.String("certificate", "", "the file of the gateway's certificate")
	workers     = flag.Int("workers", 4, "workers for each kind of client; the same on all machines")
	skew        = flag.Duration("skew", 0, "how far the machines' clocks may differ")
)

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage: apart record|read-back|judge [flags] [records]")
	}
	flag.CommandLine.Parse(os.Args[2:])
	if err := run(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func run(verb string) error {
	h, err := readHistory(flag.Args())
	if err != nil {
		return err
	}
	if verb == "judge" {
		return judge(h, int64(*skew), os.Stdout)
	}
	c, err := client.Dial(context.Background(), *config, client.Options{Site: *site, Credential: *credential})
	if err != nil {
		return err
	}
	defer c.Close()
	https, err := way.NewGateway(*gateway, *credential, *certificate)
	if err != nil {
		return err
	}
	defer https.Close()
	m := newMachine(os.Stdout, &way.Mount{Root: *mount}, way.Client(context.Background(), c), https)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	switch verb {
	case "record":
		return m.work(ctx, strings.Split(*all, ","))
	case "read-back":
		return m.readBack(ctx, h)
	}
	return fmt.Errorf("there is no command %q", verb)
}
