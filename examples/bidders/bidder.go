// A bidder that uses Gimbal's gateways, with redigo as for a single Redis.
//
// usage: go mod tidy && go run bidder.go HOST:PORT[,HOST:PORT...]
//
// Each auction looks up 40 of the keys profile:0 to profile:9999, and goes on with those that come
// in time. One in ten is won, and adds a cent to spent:go exactly once. Ctrl-C ends it.
package main

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"log"
	"math/rand"
	"os"
	"os/signal"
	"strings"
	"time"

	"github.com/gomodule/redigo/redis"
)

// One connection, which turns to the next gateway when its own fails or falls silent.
type gateways struct {
	addresses []string
	timeout   time.Duration
	greeting  []any
	next      int
	conn      redis.Conn
}

// Sends the command at most once.
func (g *gateways) call(name string, words ...any) (any, error) {
	if g.conn == nil || g.conn.Err() != nil {
		g.next++
		var err error
		g.conn, err = redis.Dial("tcp", g.addresses[g.next%len(g.addresses)],
			redis.DialConnectTimeout(g.timeout), redis.DialReadTimeout(g.timeout),
			redis.DialWriteTimeout(g.timeout))
		if err != nil {
			return nil, err
		}
		if _, err = g.conn.Do(g.greeting[0].(string), g.greeting[1:]...); err != nil {
			return nil, err
		}
	}
	return g.conn.Do(name, words...)
}

type bidder struct {
	// Replies come in order, so a write that waits for a failover must not be ahead of an auction.
	reads, writes gateways
	id, sequence  uint64
}

type profile struct {
	key   any
	value any // Nil if the key does not exist.
}

// Returns those that came in time.
func (b *bidder) lookUp(keys []any) (found []profile) {
	values, _ := redis.Values(b.reads.call("MGET", keys...))
	for i, value := range values {
		if _, isLate := value.(redis.Error); !isLate {
			found = append(found, profile{keys[i], value})
		}
	}
	return found
}

// Every attempt has the same name, so one that was applied unheard is not applied again.
func (b *bidder) charge(key string, cents int) error {
	born := time.Now()
	b.sequence++
	name := fmt.Sprintf("%d@%d", b.sequence, born.UnixMilli())
	for ; ; time.Sleep(10 * time.Millisecond) {
		_, err := b.writes.call("ONCE", b.id, name, 0, "INCRBY", key, cents)
		if err == nil || time.Since(born) > 50*time.Second { // The cluster remembers a name for 60 s.
			return err
		}
	}
}

func main() {
	var id uint64
	if err := binary.Read(cryptorand.Reader, binary.BigEndian, &id); err != nil {
		log.Fatal(err)
	}
	random := rand.New(rand.NewSource(int64(id)))
	addresses := strings.Split(os.Args[1], ",")
	first := random.Intn(len(addresses))
	b := bidder{id: id,
		reads: gateways{addresses: addresses, next: first, timeout: 20 * time.Millisecond,
			greeting: []any{"GIMBAL", "OPTIONS", "read-deadline-ms", 8}},
		writes: gateways{addresses: addresses, next: first, timeout: 2 * time.Second,
			greeting: []any{"PING"}}}

	running, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	var auctions, complete, absent, won int
	for ; running.Err() == nil; time.Sleep(5 * time.Millisecond) {
		keys := make([]any, 40)
		for i := range keys {
			keys[i] = fmt.Sprintf("profile:%d", random.Intn(10000))
		}
		profiles := b.lookUp(keys)
		auctions++
		if len(profiles) == len(keys) {
			complete++
		}
		for _, each := range profiles {
			if each.value == nil {
				absent++
			}
		}
		if auctions%10 == 0 {
			if err := b.charge("spent:go", 1); err != nil {
				log.Fatal(err)
			}
			won++
			fmt.Printf("%d auctions, %d complete, %d absent keys, %d won\n", auctions, complete, absent, won)
		}
	}
}
