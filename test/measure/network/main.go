// Command network runs a command beside four places that are 9 ms apart, on the real packets of `twinfs-test job --tcp`.
//
//	network default|tuned COMMAND...
//
// The places are NORTHGATE, SOUTHMERE, WITNESS and CENTRE, with the addresses 10.201.1.1 to 10.201.4.1.
// The command's environment names each one's namespace, as in `nsenter --net=$CENTRE ping 10.201.1.1`.
// So any file system can be laid out on it. It needs root.
package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/twinfs/twinfs/internal/testing/packets"
)

var (
	places   = []string{"NORTHGATE", "SOUTHMERE", "WITNESS", "CENTRE"}
	settings = map[string]packets.TCP{"default": packets.Default, "tuned": packets.Tuned}
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "network:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) < 2 || settings[args[0]].MTU == 0 {
		return errors.New("give default or tuned, and a command")
	}
	network, err := packets.New(len(places), 9*time.Millisecond, settings[args[0]])
	if err != nil {
		return err
	}
	defer network.Close()
	cmd := exec.Command(args[1], args[2:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.Env = os.Stdin, os.Stdout, os.Stderr, os.Environ()
	for i, place := range network.Places {
		var namespace *os.File
		if err := place.Do(func() (err error) { namespace, err = os.Open("/proc/thread-self/ns/net"); return err }); err != nil {
			return err
		}
		defer namespace.Close()
		cmd.Env = append(cmd.Env, fmt.Sprintf("%s=/proc/%d/fd/%d", places[i], os.Getpid(), namespace.Fd()))
	}
	return cmd.Run()
}
