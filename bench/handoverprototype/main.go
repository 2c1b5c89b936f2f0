// Command handoverprototype times scripted catch-ups over the cellular link.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/certificate"
	"github.com/portmere/coppice/internal/handover"
	"github.com/portmere/coppice/test/packetnet"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var probeInterval time.Duration

func probe(c net.Conn) {
	for index := 0; probeInterval > 0 && index < 30; index++ {
		time.Sleep(probeInterval)
		if _, err := c.Write(make([]byte, 8)); err != nil {
			return
		}
	}
}

func main() {
	flag.DurationVar(&probeInterval, "probe", 0, "")
	flag.DurationVar(&handover.ProbeInterval, "finprobe", 0, "")
	useQUIC := flag.Bool("quic", true, "")
	flag.BoolVar(&handover.NoJoin, "nojoin", false, "")
	flag.IntVar(&handover.QueuedChunkCount, "chunks", 6, "")
	flag.IntVar(&handover.QuotaBytes, "quota", 1<<30, "")
	flag.IntVar(&handover.ClientQuotaBytes, "cquota", 0, "")
	flag.IntVar(&handover.DuplicateCount, "dup", 0, "")
	flag.IntVar(&handover.DuplicateSkip, "dupinitial", 0, "")
	flag.IntVar(&handover.PacketSize, "size", 0, "")
	loss := flag.Float64("loss", 0.02, "")
	sizes := flag.String("bytes", "150/10,300/10,150/100", "KB down/up")
	hostCount, rounds := flag.Int("hosts", 100, ""), flag.Int("rounds", 6, "")
	verbose := flag.Bool("v", false, "")
	flag.IntVar(&handover.MinWindow, "window", 0, "")
	roundTrip, rate := flag.Duration("rtt", 300*time.Millisecond, ""), flag.Float64("mbit", 1, "")
	flag.Parse()
	network := must(packetnet.New(packetnet.Options{Seed: uint64(time.Now().UnixNano())}))
	defer network.Close()
	hub := must(network.AddHost(0, "cubic"))
	authority := must(certificate.NewAuthority("a"))
	pair := must(authority.Issue([]string{hub.Address.String()}))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority.CertificatePEM)
	var socket net.PacketConn
	hub.Run(func() (err error) { socket, err = net.ListenPacket("udp4", ":443"); return err })
	go handover.ProtoServe(must(hub.Listen(443)), socket, &tls.Config{Certificates: []tls.Certificate{must(tls.X509KeyPair(pair.CertificatePEM, pair.KeyPEM))}}, func(c net.Conn) {
		defer c.Close()
		request := make([]byte, 1000)
		if _, err := io.ReadFull(c, request); err != nil {
			return
		}
		down, up := binary.BigEndian.Uint32(request), binary.BigEndian.Uint32(request[4:])
		var group sync.WaitGroup
		group.Go(func() { c.Write(make([]byte, down)); go probe(c) })
		io.CopyN(io.Discard, c, int64(up))
		group.Wait()
		c.Write([]byte{1})
		io.Copy(io.Discard, c)
	})
	var hosts []*packetnet.Host
	for index := range *hostCount {
		host := must(network.AddHost(index+1, "cubic"))
		host.SetProfile(packetnet.Profile{RoundTrip: *roundTrip, MegabitsPerSecond: *rate, LossFraction: *loss})
		hosts = append(hosts, host)
	}
	for size := range strings.SplitSeq(*sizes, ",") {
		downText, upText, _ := strings.Cut(size, "/")
		down, up := must(strconv.Atoi(downText))*1000, must(strconv.Atoi(upText))*1000
		var mutex sync.Mutex
		var times []float64
		var traces []string
		var group sync.WaitGroup
		var wire int64
		for index, host := range hosts {
			group.Go(func() {
				time.Sleep(time.Duration(index) * 3 * time.Second / time.Duration(len(hosts)))
				for range *rounds {
					host.TakeCounters()
					start := time.Now()
					c := must(handover.ProtoDial(context.Background(), host.DialContext, hub.Address.String()+":443", &tls.Config{RootCAs: roots, ServerName: hub.Address.String()}, *useQUIC))
					c.SetDeadline(time.Now().Add(20 * time.Second))
					request := make([]byte, 1000)
					binary.BigEndian.PutUint32(request, uint32(down))
					binary.BigEndian.PutUint32(request[4:], uint32(up))
					c.Write(request)
					trace := fmt.Sprintf("dial %.2f", time.Since(start).Seconds())
					io.CopyN(io.Discard, c, 1)
					trace += fmt.Sprintf(" first %.2f", time.Since(start).Seconds())
					go func() { c.Write(make([]byte, up)); probe(c) }()
					buffer, last, onQUIC := make([]byte, 64000), time.Now(), true
					for total, isDone := 0, false; !isDone; {
						n, err := c.Read(buffer)
						if err != nil {
							fmt.Println(err)
							break
						}
						if h, ok := c.(*handover.Conn); ok && onQUIC && h.OnTCP() {
							onQUIC = false
							trace += fmt.Sprintf(" [tcp@%dK %.2f]", total/1000, time.Since(start).Seconds())
						}
						if gap := time.Since(last).Seconds(); gap > 0.25 {
							trace += fmt.Sprintf(" gap@%.1fK %.2f", float64(total)/1000, gap)
						}
						total, last, isDone = total+n, time.Now(), slices.Contains(buffer[:n], 1)
					}
					elapsed := time.Since(start).Seconds()
					c.Close()
					time.Sleep(400 * time.Millisecond)
					counters := host.TakeCounters()
					mutex.Lock()
					traces = append(traces, fmt.Sprintf("%05.2f %s", elapsed, trace))
					times, wire = append(times, elapsed), wire+counters.Up.IPBytes+counters.Down.IPBytes
					mutex.Unlock()
				}
			})
		}
		group.Wait()
		slices.Sort(times)
		n := len(times)
		if slices.Sort(traces); *verbose {
			fmt.Println(strings.Join(slices.Concat(traces[n/2:n/2+6], traces[n*97/100:]), "\n"))
		}
		fmt.Printf("%s: %.2f %.2f %.2f (%d KB) | ", size, times[n/2], times[n*9/10], times[n*99/100], wire/int64(n)/1000)
	}
	fmt.Println()
}
