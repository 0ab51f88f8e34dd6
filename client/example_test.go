package client_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/client"
)

// dial connects to the grid that TWINFS_CONFIG names, such as one from `twinfs up`.
func dial(ctx context.Context, site string) *client.Client {
	c, err := client.Dial(ctx, os.Getenv("TWINFS_CONFIG"), client.Options{Site: site})
	if err != nil {
		log.Fatal(err)
	}
	return c
}

// Save a file at one site, and read it at once at the other.
func Example() {
	ctx := context.Background()
	north, south := dial(ctx, "northgate"), dial(ctx, "southmere")
	defer north.Close()
	defer south.Close()

	if err := north.WriteFile(ctx, "/answer.txt", []byte("42"), 0o644); err != nil {
		log.Fatal(err)
	}
	data, err := south.ReadFile(ctx, "/answer.txt")
	if err != nil {
		log.Fatal(err)
	}
	info, err := south.Stat(ctx, "/answer.txt")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s, at %v, stale: %t\n", data, info.Sites(), info.Stale())
}

// Each save waits for the other site, so speed comes from having many in flight.
func ExampleDir_Put() {
	ctx := context.Background()
	c := dial(ctx, "northgate")
	defer c.Close()

	if err := c.MkdirAll(ctx, "/results/run1", 0o755); err != nil {
		log.Fatal(err)
	}
	run, err := c.OpenDir(ctx, "/results/run1")
	if err != nil {
		log.Fatal(err)
	}
	var saves errgroup.Group
	saves.SetLimit(256)
	for rank := range 500 {
		saves.Go(func() error {
			return run.Put(ctx, fmt.Sprint("rank", rank), strings.NewReader("converged\n"), client.PutOptions{})
		})
	}
	if err := saves.Wait(); errors.Is(err, client.ErrReadOnly) {
		log.Fatal("no site takes writes just now")
	} else if err != nil {
		log.Fatal(err)
	}
}

// Add a line to a log that others may be adding to.
func ExampleDir_OpenFile() {
	ctx := context.Background()
	c := dial(ctx, "southmere")
	defer c.Close()

	f, err := c.OpenFile(ctx, "/jobs.log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		log.Fatal(err)
	}
	_, err = fmt.Fprintln(f, "job 4711 finished")
	// It is Close that makes the line safe, so its error matters.
	if err := errors.Join(err, f.Close()); err != nil {
		log.Fatal(err)
	}
}

// Use the grid with anything that takes an fs.FS.
func ExampleDir_FS() {
	ctx := context.Background()
	c := dial(ctx, "southmere")
	defer c.Close()

	logs, err := fs.Glob(c.FS(ctx), "*.log")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(logs)
}
