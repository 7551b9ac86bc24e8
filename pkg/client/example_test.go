package client_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

func ExampleClient_PutRule() {
	c := client.New("http://127.0.0.1:7400", os.Getenv("AMPGRANT_TOKEN"))
	rule := client.Rule{
		Tier:    client.TierSafety,
		Scope:   client.Scope{Depot: "north", Circuit: "panel-1"},
		MaxAmps: new(int32(120)),
	}
	result, err := c.PutRule(context.Background(), "hot-panel", rule, client.WriteOptions{WaitTimeout: 5 * time.Second})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(result.Version, result.Status, result.PendingDepots)
}
