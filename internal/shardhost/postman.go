package shardhost

import (
	"time"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
)

// window bounds the mail under way to one shard, in units of a small mail. What
// does not fit stays in the outbox, so a shard that is down costs little memory
// and holds up no other's mail.
const window = 2048

// maxPatient is the part of the window that may wait for the replies that hold instances. More
// would leave no room for the mail that those wait for, so the rest asks again after askAgainAfter.
const maxPatient, askAgainAfter = window / 4, 500 * time.Millisecond

const (
	// postponeFor is how long calls stay in the outbox after a shard has refused one.
	postponeFor = 500 * time.Millisecond
	// maxPassedOver bounds the mail that one reading of the outbox looks at and does not send.
	maxPassedOver = 4 * window
)

// The postman sends the outbox and logs the confirmations.
type postman struct {
	*leaderState
	// rounds has a round for each shard written to, by its first slot.
	rounds map[uint32]*round
	all    []*round
	// underWay has the serials of the mail that is sent and not yet confirmed in the log.
	underWay map[uint64]struct{}

	confirmations []*record.Confirmation
	confirming    []parcel
}

type round struct {
	slots keys.Range
	// patient is the part of the load that maxPatient bounds.
	load, patient int
	// missed says that the outbox has mail for these slots which is not under way.
	// It is then read from the start, as far as cursor so far.
	missed, reading bool
	cursor          []byte
	// postponed says that the shard has lately refused a start. The calls that wait then
	// leave the window to the mail of live instances.
	postponed bool
}

type parcel struct {
	round  *round
	slot   uint32
	serial uint64
	// patient is the weight again, or zero.
	weight, patient int
}

func newPostman(l *leaderState) *postman {
	p := &postman{leaderState: l, rounds: map[uint32]*round{}, underWay: map[uint64]struct{}{}}
	p.findMail(keys.Range{Last: keys.Slots - 1})
	return p
}

// findMail takes one seek for each shard among some slots that has mail waiting.
func (p *postman) findMail(slots keys.Range) {
	for slots.First <= slots.Last {
		found := uint32(keys.Slots)
		p.shard.Outbox(slots, nil, func(m *record.Envelope) bool {
			found = m.Slot
			return false
		})
		if found == keys.Slots {
			return
		}
		r := p.round(found)
		r.missed = true
		slots.First = r.slots.Last + 1
	}
}

func (p *postman) round(slot uint32) *round {
	slots := p.Node.Owner(slot)
	r := p.rounds[slots.First]
	if r == nil {
		r = &round{slots: slots}
		p.rounds[slots.First] = r
		p.all = append(p.all, r)
	}
	if last := r.slots.Last; slots.Last != last {
		// A move has begun or ended. The slots that it cut off may have mail waiting.
		r.slots = slots
		r.missed = true
		if slots.Last < last {
			p.findMail(keys.Range{First: slots.Last + 1, Last: last})
		}
	}
	return r
}

// send takes mail as it is committed. It leaves half of the window to the outbox's backlog.
func (p *postman) send(mail []*record.Envelope) {
	for _, m := range mail {
		if r := p.round(m.Slot); r.load >= window/2 {
			r.missed = true
		} else if !r.postpones(m) {
			p.dispatch(r, m)
		}
	}
}

func (p *postman) dispatch(r *round, m *record.Envelope) {
	cmd := &record.Command{Envelope: m}
	sent := parcel{round: r, slot: m.Slot, serial: m.Serial, weight: 1 + m.SizeVT()/1024}
	if m.BarrierInstance != 0 && r.patient+sent.weight > maxPatient {
		cmd.SkipBarrierWait = true
	} else if m.BarrierInstance != 0 {
		sent.patient = sent.weight
	}
	command, _ := cmd.MarshalVT()
	r.load = r.load + sent.weight
	r.patient = r.patient + sent.patient
	p.underWay[m.Serial] = struct{}{}
	if m.LastSlot > r.slots.Last {
		p.confirm(sent, m, shard.ProbableBorder(r.slots.Last+1))
		return
	}
	p.Node.Deliver(m.Slot, m.Binding, command, func(receipt *record.Receipt, outcome Outcome) {
		p.after(0, func() {
			switch {
			case receipt.GetAskAgain():
				p.setAside(sent)
			case outcome == Logged:
				p.confirm(sent, m, receipt)
			case outcome == Postponed:
				p.postpone(sent)
			default:
				p.settle(sent, false)
			}
		})
	})
}

// postpones lets signals through, since live instances may be waiting for them.
func (r *round) postpones(m *record.Envelope) bool {
	return r.postponed && m.Call != nil && !m.Call.Cancelled
}

func (p *postman) postpone(sent parcel) {
	p.release(sent)
	if r := p.round(sent.slot); !r.postponed {
		r.postponed = true
		p.after(postponeFor, func() {
			r.postponed = false
			r.missed = true
		})
	}
}

// setAside gives up a mail's place in the window, and keeps it from being sent for a while.
func (p *postman) setAside(sent parcel) {
	sent.round.load -= sent.weight
	sent.weight = 0
	p.after(askAgainAfter, func() { p.settle(sent, false) })
	p.catchUp(sent.round)
}

func (p *postman) confirm(sent parcel, m *record.Envelope, receipt *record.Receipt) {
	if len(p.confirming) == 0 {
		p.after(0, p.logConfirmations)
	}
	p.confirming = append(p.confirming, sent)
	p.confirmations = append(p.confirmations, shard.Confirmation(m, receipt))
}

func (p *postman) logConfirmations() {
	parcels := p.confirming
	p.propose(&record.Command{Confirmations: p.confirmations}, func(ok bool) {
		for _, sent := range parcels {
			p.settle(sent, ok)
		}
		if ok {
			for _, sent := range parcels {
				p.catchUp(sent.round)
			}
		}
	})
	p.confirming = nil
	p.confirmations = p.confirmations[:0]
}

func (p *postman) release(sent parcel) {
	delete(p.underWay, sent.serial)
	sent.round.load -= sent.weight
	sent.round.patient -= sent.patient
}

func (p *postman) settle(sent parcel, confirmed bool) {
	p.release(sent)
	if !confirmed {
		p.round(sent.slot).missed = true
	}
}

func (p *postman) tick() {
	for _, r := range p.all {
		if r.missed || r.reading {
			p.round(r.slots.First) // Its shard may have split.
		}
		p.catchUp(r)
	}
}

// catchUp sends what the outbox holds for a round, as far as the window allows.
func (p *postman) catchUp(r *round) {
	if !r.missed && !r.reading || r.load > window*3/4 {
		return
	}
	if !r.reading {
		r.missed = false
		r.cursor = nil
	}
	r.reading = false
	passedOver := 0
	p.shard.Outbox(r.slots, r.cursor, func(m *record.Envelope) bool {
		if _, sent := p.underWay[m.Serial]; sent || r.postpones(m) {
			passedOver++
		} else {
			p.dispatch(r, m)
		}
		if r.load >= window || passedOver == maxPassedOver {
			r.reading = true
			r.cursor = shard.OutboxKey(m)
		}
		return !r.reading
	})
}
