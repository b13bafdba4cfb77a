//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const mixedProcesses = 40

// A mixture is an unrecorded load of many ordinary processes, each with a job type of its own.
type mixture struct {
	*load
	accepted, unknown atomic.Int64
	turnedAway        atomic.Int64 // messages and results for live instances that got 503
	statuses          map[string]int
	took              []int64
	sampled           []uint64
}

func mixedModels() string {
	parts := []string{`<message id="m-a" name="xa">` + ext(`<zeebe:subscription correlationKey="=ck"/>`) + `</message>`}
	for i := range mixedProcesses {
		none, work, nap := begins(""), job("xwork", fmt.Sprint("type", i)), pause("xnap", fmt.Sprintf("PT%.1fS", 0.3+float64(i%7)*0.4))
		thrice := tag("subProcess", "xthrice", "", `<multiInstanceLoopCharacteristics isSequential="true">`+ext(`<zeebe:loopCharacteristics inputCollection="=[1,2,3]"/>`)+
			`</multiInstanceLoopCharacteristics>`+row(tag("startEvent", "xturn", "", ""), nap))
		shapes := []string{row(none, work, nap), row(none, nap, receive("xa", "a"), work), row(none, thrice, work), row(none, nap, work, pause("xrest", "PT1S"))}
		parts = append(parts, process(fmt.Sprint("xmixed", i), shapes[i%4]))
	}
	return definitions(parts...)
}

func (x *mixture) post(kind, path, id string, body any) (int, string) {
	sent := now()
	status, reply, _ := x.call(x.anyNode(), "POST", path, id, text(body), callTimeout)
	x.lock.Lock()
	defer x.lock.Unlock()
	answer := fmt.Sprint(kind, " ", status)
	if status == 503 && kind != "start" {
		x.turnedAway.Add(1)
	}
	if status == 503 {
		answer += fmt.Sprintf(" (%.160s)", digits.ReplaceAllString(str(dig(string(reply), "detail")), "N"))
	}
	if x.statuses[answer]++; kind == "start" {
		x.took = append(x.took, now()-sent)
	}
	return status, string(reply)
}

func (x *mixture) insist(kind, path, id string, body any) {
	for !x.finished.Load() {
		if status, _ := x.post(kind, path, id, body); status/100 == 2 || status/100 == 4 {
			return
		}
		time.Sleep(300 * time.Millisecond)
	}
}

func (x *mixture) startOne() bool {
	i, id := rand.IntN(mixedProcesses), fmt.Sprint("mixed", x.serial.Add(1))
	status, reply := x.post("start", "/v2/process-instances", id, object{"processDefinitionId": fmt.Sprint("xmixed", i), "variables": object{"ck": id}})
	if status == 503 {
		return false
	}
	if i%4 == 1 {
		go x.insist("message", "/v2/messages/publication", id, object{"name": "xa", "correlationKey": id, "timeToLive": hour})
	}
	if status != 200 {
		x.unknown.Add(1)
	} else if x.accepted.Add(1)%25 == 0 {
		x.lock.Lock()
		x.sampled = append(x.sampled, keyOf(dig(reply, "processInstanceKey")))
		x.lock.Unlock()
	}
	return true
}

func (x *mixture) work(kind string) {
	for !x.finished.Load() {
		_, reply, _ := x.call(x.anyNode(), "POST", "/v2/jobs/activation", "", text(object{"type": kind, "timeout": 20000, "maxJobsToActivate": 100, "requestTimeout": 2000}), callTimeout)
		jobs := list(dig(string(reply), "jobs"))
		if each(jobs, 16, func(job any) {
			key := str(job.(object)["jobKey"])
			x.insist("result", "/v2/jobs/"+key+"/completion", key, object{})
		}); len(jobs) == 0 {
			time.Sleep(50 * time.Millisecond)
		}
	}
}

// cpu is the seconds of processor time that the nodes have used.
func (c *cluster) cpu() (seconds float64) {
	for _, n := range c.members() {
		seconds += n.cpu()
	}
	return
}

func (n *node) cpu() (seconds float64) {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.pid.Load()))
	if fields := strings.Fields(string(stat)); len(fields) > 14 {
		for _, field := range fields[13:15] {
			ticks, _ := strconv.ParseFloat(field, 64)
			seconds += ticks / 100
		}
	}
	return
}

func (x *mixture) phase(name string, offer func(until time.Time)) {
	cpu, accepted, began := x.cpu(), x.accepted.Load(), now()
	offer(time.Now().Add(*duration))
	cpu, accepted = x.cpu()-cpu, x.accepted.Load()-accepted
	x.lock.Lock()
	defer x.lock.Unlock()
	say("%s: %.2f cores, %.2f ms for each accepted start; answers %v; a start took %s; %s", name, cpu/secs(now()-began), 1000*cpu/float64(max(1, accepted)),
		x.statuses, spread(x.took), (&verdict{Record: x.rec}).pressure(began, now()))
	x.statuses, x.took = map[string]int{}, nil
}

func (x *mixture) steady(until time.Time) {
	var wg sync.WaitGroup
	for next := time.Now(); next.Before(until); time.Sleep(time.Until(next)) {
		next = next.Add(time.Duration(float64(time.Second) / *rate))
		wg.Go(func() { x.startOne() })
	}
	wg.Wait()
}

func (x *mixture) excessive(until time.Time) {
	each(make([]int, *mixed), *mixed, func(int) {
		for time.Now().Before(until) {
			if !x.startOne() {
				time.Sleep(upTo(200 * time.Millisecond))
			}
		}
	})
}

// mix offers -rate starts a second, then all that -mixed callers can send, then -rate twice more, each for -duration.
// It says whether every accepted instance ended, the timers of every 25th were on time, and only starts were refused.
func (l *load) mix() bool {
	x := &mixture{load: l, statuses: map[string]int{}}
	l.deploy(0, mixedModels())
	for i := range mixedProcesses {
		go x.work(fmt.Sprint("type", i))
	}
	x.phase("steady", x.steady)
	x.phase("beyond capacity", x.excessive)
	x.phase("recovering", x.steady)
	x.phase("steady again", x.steady)
	unfinished := await(*recoverLimit, func() string {
		var counts struct {
			Definitions []struct{ Active, Completed int64 }
		}
		var active, completed int64
		l.get("/api/v1/counts", &counts)
		for _, d := range counts.Definitions {
			active, completed = active+d.Active, completed+d.Completed
		}
		if extra := completed - x.accepted.Load(); active > 0 || extra < 0 || extra > x.unknown.Load() {
			return fmt.Sprintf("BROKEN: %d are active, and %d completed", active, completed)
		}
		return ""
	})
	l.finished.Store(true)
	var lateness, onward []int64
	each(x.sampled, 16, func(key uint64) {
		var page wireInstance
		must(l.get(fmt.Sprintf("/api/v1/instances/%d/journal", key), &page))
		var h []Event
		for _, e := range page.Events {
			h = append(h, e.event())
		}
		for i, e := range h {
			if e.Type == "TIMER_FIRED" {
				l.rec.do(func() {
					lateness, onward = append(lateness, e.Time-e.Due), append(onward, max(e.Time, movedOn(h[i+1:]))-e.Due)
				})
			}
		}
	})
	say("%d starts were accepted and %d left unknown. %d sampled timers were late by %s. %s", x.accepted.Load(), x.unknown.Load(), len(lateness), spread(lateness), unfinished)
	say("their instances had moved on after %s. %d messages and results for live instances were refused.", spread(onward), x.turnedAway.Load())
	return unfinished == "" && len(lateness) > 0 && lateness[0] >= 0 && onward[len(onward)-1] <= 5*sec && x.turnedAway.Load() == 0
}

// shares measures what each node receives from its peers and how much processor time it uses, under the steady load.
// A node that saw all the traffic would stand out more and more as the cluster grows.
func (m *nemesis) shares() {
	measure := func() (received, cpu []float64) {
		for _, n := range m.members() {
			m.net.change(func() { received = append(received, float64(m.net.received[n.i])) })
			cpu = append(cpu, n.cpu())
		}
		return
	}
	receivedBefore, cpuBefore := measure()
	time.Sleep(*duration)
	received, cpu := measure()
	judge := func(what string, before, after []float64, unit float64) {
		var sum float64
		for i := range after {
			after[i] = (after[i] - before[i]) / duration.Seconds() / unit
			sum += after[i]
		}
		mean, most := sum/float64(len(after)), slices.Max(after)
		if say("%s: %.1f at the mean node, and %.1f at the busiest, which is %.1f%% of all", what, mean, most, 100*most/sum); most > 2*mean {
			m.trouble("choke-point", "%s: one node has %.1f times the mean", what, most/mean)
		}
	}
	judge("KB a second from peers", receivedBefore, received, 1000)
	judge("percent of a core", cpuBefore, cpu, 0.01)
}
