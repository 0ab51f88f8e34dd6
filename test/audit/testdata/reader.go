// Command reader copies a file to its output through the Go client: reader SITE PATH.
package main

import (
	"context"
	"io"
	"log"
	"os"

	"github.com/twinfs/twinfs/client"
)

func main() {
	ctx := context.Background()
	c, err := client.Dial(ctx, os.Getenv("TWINFS_CONFIG"), client.Options{Site: os.Args[1]})
	if err != nil {
		log.Fatal(err)
	}
	f, err := c.Open(ctx, os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	if _, err := io.Copy(os.Stdout, f); err != nil {
		log.Fatal(err)
	}
	if err := c.Close(); err != nil {
		log.Fatal(err)
	}
}
