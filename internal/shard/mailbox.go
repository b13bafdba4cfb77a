package shard

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/api"
	"github.com/millrace-io/millrace/internal/keys"
	"github.com/millrace-io/millrace/internal/record"
)

// A mailbox is where the messages and the waits of one name and correlation key
// meet, in the slot of that key. Each process has a lane through it, because a
// message reaches one instance of each.
//
// A lane makes one offer at a time and waits for the answer. With more under way,
// a message whose taker had left could pass to an instance that has already taken
// a later one.
type mailbox struct {
	record.Mailbox
	key                  rowKey
	name, correlationKey string
	stored               bool
	// published is the newest letter's message, while that is being published and is as stored.
	published *record.Message
}

// mailboxRoom is the memory of the few mailboxes that a command uses. The next command
// finds it in the processor's cache.
type mailboxRoom struct {
	boxes [4]mailbox
	used  int
}

func (r *mailboxRoom) blank() *mailbox {
	if r.used == len(r.boxes) {
		return new(mailbox)
	}
	b := &r.boxes[r.used]
	*b = mailbox{Mailbox: record.Mailbox{Lanes: b.Lanes[:0]}, key: b.key[:0]}
	r.used++
	return b
}

// mailbox loads a mailbox or makes an empty one. A message without a correlation key
// has one of its own, named by its id, unless it was referred; see keyless.go.
// It is valid until the next command.
func (s *Shard) mailbox(slot uint32, name, correlationKey, messageID string) *mailbox {
	b := s.mailboxes.blank()
	b.key, b.name, b.correlationKey = append(b.key, tableMailbox).slot(slot).text(name).text(correlationKey), name, correlationKey
	if correlationKey == "" && messageID != "" {
		b.key = b.key.text(messageID)
	}
	row := s.rows.Get(b.key)
	decode(row, b)
	b.stored = row != nil
	b.Chained = b.Chained || s.relayed(b.Relays)
	return b
}

func (s *Shard) mailboxOf(key uint64, msg *record.Message) *mailbox {
	if msg.Referred {
		return s.mailbox(keys.Slot(key), msg.Name, "", "")
	}
	return s.mailbox(keys.Slot(key), msg.Name, msg.CorrelationKey, msg.MessageId)
}

func (s *Shard) saveMailbox(b *mailbox) {
	if b.Newest == nil && b.Filed == 0 {
		b.Lanes = slices.DeleteFunc(b.Lanes, func(l *record.Lane) bool { return l.First == nil && l.Started == 0 })
	}
	switch empty := b.Newest == nil && b.Filed == 0 && len(b.Lanes) == 0; {
	case !empty && b.stored:
		s.rows.Put(b.key, s.encode(b))
	case !empty:
		s.rows.Insert(b.key, s.encode(b))
	case b.stored:
		s.rows.Delete(b.key)
	}
}

func (b *mailbox) lane(processID string) *record.Lane {
	for _, l := range b.Lanes {
		if l.ProcessId == processID {
			return l
		}
	}
	b.Lanes = append(b.Lanes, &record.Lane{ProcessId: processID})
	return b.Lanes[len(b.Lanes)-1]
}

func (s *Shard) message(key uint64) *record.Message {
	return load[record.Message](s.rows, in(tableMessage).key(key))
}

func (s *Shard) messageOf(b *mailbox, letter *record.Letter) *record.Message {
	if b.published != nil && letter == b.Newest {
		return b.published
	}
	return s.message(letter.Message)
}

func (s *Shard) publish(cmd *record.Command, op *api.Publish) Result {
	id := cmd.Request.RequestId
	boxID := id
	if cmd.Referred {
		boxID = ""
	}
	b := s.mailbox(cmd.Slot, op.Name, op.CorrelationKey, boxID)
	if first := s.letterWithID(b, id); first != nil {
		if first.Fingerprint != cmd.Fingerprint {
			return reused(id)
		}
		return s.published(cmd, b, first.Message)
	}
	if op.CorrelationKey == "" && !cmd.Referred && s.refer(cmd, op, b) {
		return Result{Receipt: &record.Receipt{Referred: true}}
	}

	key, expiresAt := s.newKey(cmd.Slot), s.meta.Now+op.TimeToLive
	s.addLetter(b, &record.Letter{Message: key, Fingerprint: cmd.Fingerprint, MessageId: id, ExpiresAt: expiresAt})
	b.published = &record.Message{
		Name: op.Name, CorrelationKey: op.CorrelationKey, MessageId: id, Variables: op.Variables,
		PublishedAt: s.meta.Now, ExpiresAt: expiresAt, Position: b.Last, Starts: cmd.Definitions, Referred: cmd.Referred,
	}
	s.rows.Insert(in(tableMessage).key(key), s.encode(b.published))
	s.sweepAt(expiresAt+s.meta.Settings.DedupWindow, sweepMessage, numberValue(key))

	for _, definition := range cmd.Definitions {
		if l := b.lane(s.model(definition).ID); !l.Startable {
			l.Startable, l.StartCursor = true, b.Last-1
		}
	}
	s.advanceLanes(b, key)
	s.saveMailbox(b)
	return s.published(cmd, b, key)
}

// hearOfWait returns the hold of a chained wait that is offered a message as it opens.
func (s *Shard) hearOfWait(slot uint32, news *record.WaitNews) (hold uint64) {
	b := s.mailbox(slot, news.Name, news.CorrelationKey, "")
	l := b.lane(news.ProcessId)
	if sameWait(l.OfferedTo, news.Taker) && (news.Closed || news.Took == l.OfferedMessage) {
		if news.Took == l.OfferedMessage {
			s.taken(l, l.OfferedPosition, l.OfferedMessage, news.Taker.Instance)
		}
		if b.Chained {
			s.effects.Released = append(s.effects.Released, l.OfferedMessage)
		}
		l.OfferedTo, l.OfferedMessage, l.OfferedPosition = nil, 0, 0
	}
	switch {
	case news.Closed:
		s.removeTaker(b, l, news.Taker)
	case news.Took == 0:
		// However the two shards' clocks differ, the wait is open by now.
		taker := &record.Taker{Instance: news.Taker.Instance, Wait: news.Taker.Wait, OpenedAt: news.Taker.OpenedAt, Chained: news.Taker.Chained, Relays: news.Taker.Relays}
		taker.Leeway = max(news.Taker.Leeway, taker.OpenedAt-s.meta.Now)
		s.addTaker(b, l, taker)
		b.Chained, b.Relays = b.Chained || taker.Chained, b.Relays|taker.Relays
	}
	s.advance(b, l)
	s.saveMailbox(b)
	if news.Taker.Chained && opens(news) && sameWait(l.OfferedTo, news.Taker) {
		return l.OfferedMessage
	}
	return 0
}

// advance offers the lane's next message to its first wait. Failing that, it
// lets a message start an instance, if none that it started is active.
func (s *Shard) advance(b *mailbox, l *record.Lane) {
	if l.OfferedTo != nil {
		return
	}
	if t := l.First; t != nil {
		if letter, msg := s.nextForWait(b, l, t.OpenedAt-t.Leeway); letter != nil {
			l.OfferedTo, l.OfferedMessage, l.OfferedPosition = t, letter.Message, letter.Position
			if t.Chained = t.Chained || s.relayed(t.Relays); t.Chained {
				s.awaitConfirmation(letter.Message, msg, t)
			}
			s.post(&record.Mail{Slot: keys.Slot(t.Instance), Variables: msg.Variables, Offer: &record.Offer{
				Name: b.name, CorrelationKey: b.correlationKey, ProcessId: l.ProcessId,
				Taker: t, Message: letter.Message, MessageId: msg.MessageId,
			}})
			return
		}
	}
	if !l.Startable || l.Started != 0 {
		return
	}
	if letter, msg := s.nextForStart(b, l); letter != nil {
		i := s.startByMessage(s.startedBy(msg, l.ProcessId), letter.Message, msg)
		s.taken(l, letter.Position, letter.Message, i.Key)
		b.published = nil
		if b.correlationKey != "" {
			l.Started = i.Key
		}
	}
}

// startedBy returns the version of a process that a message can start, or nil.
func (s *Shard) startedBy(msg *record.Message, processID string) *model {
	for _, definition := range msg.Starts {
		if m := s.model(definition); m.ID == processID {
			return m
		}
	}
	return nil
}

func (s *Shard) taken(l *record.Lane, position, key, instance uint64) {
	// Two encoded messages, one after the other, decode as one.
	delivery, err := (&record.Message{Deliveries: []*api.Delivery{{ProcessId: l.ProcessId, InstanceKey: instance}}}).MarshalVT()
	check(err)
	row := in(tableMessage).key(key)
	s.encoded = append(append(s.encoded[:0], s.rows.Get(row)...), delivery...)
	s.rows.Put(row, s.encoded)
	if position == l.Cursor+1 {
		l.Cursor = position
	}
}

// vacate tells the mailbox that started an instance that it has ended. It goes
// as mail, since that mailbox may be the one running the instance right now.
func (s *Shard) vacate(i *instance) {
	if i.StartCorrelationKey != "" {
		s.post(&record.Mail{Slot: keys.Slot(i.Key), Holds: s.holdOfExit(i), Vacancy: &record.Vacancy{
			Name: i.StartMessage, CorrelationKey: i.StartCorrelationKey, ProcessId: i.ModelAt(1).ID, Instance: i.Key, Since: s.meta.Now,
		}})
	}
}

func (s *Shard) hearOfVacancy(m *record.Mail) Result {
	v := m.Vacancy
	b := s.mailbox(m.Slot, v.Name, v.CorrelationKey, "")
	l := b.lane(v.ProcessId)
	if l.Started == v.Instance {
		l.Started, l.VacantSince = 0, v.Since
		s.advance(b, l)
		b.Chained = b.Chained || m.Holds != 0 && l.OfferedTo != nil
		s.saveMailbox(b)
	}
	switch {
	case m.Holds == 0:
		return Result{}
	case l.Started == 0: // A start may yet follow the answer to an offer.
		return Result{Hold: l.OfferedMessage, Provisional: l.OfferedTo != nil}
	default:
		return Result{Hold: s.hold(s.instance(l.Started))}
	}
}

func takerKey(b *mailbox, l *record.Lane, t *record.Taker) rowKey {
	return b.key.under(tableTaker).text(l.ProcessId).time(t.OpenedAt).key(t.Instance).number(t.Wait)
}

func (s *Shard) queued(b *mailbox, l *record.Lane, t *record.Taker) bool {
	return sameWait(l.First, t) || l.Queued > 0 && s.rows.Get(takerKey(b, l, t)) != nil
}

// addTaker queues a wait by the time it opened. The first in the queue then has
// a claim to every message that a later one has.
func (s *Shard) addTaker(b *mailbox, l *record.Lane, t *record.Taker) {
	if l.First == nil {
		l.First = t
		return
	}
	if s.queued(b, l, t) {
		return
	}
	key := takerKey(b, l, t)
	if firstKey := takerKey(b, l, l.First); bytes.Compare(key, firstKey) < 0 {
		l.First, t, key = t, l.First, firstKey
	}
	s.rows.Insert(key, s.encode(t))
	l.Queued++
}

func (s *Shard) removeTaker(b *mailbox, l *record.Lane, t *record.Taker) {
	first := sameWait(l.First, t)
	if first {
		l.First = nil
	}
	if l.Queued == 0 {
		return
	}
	key := takerKey(b, l, t)
	if first {
		key = s.firstKeys(key, b.key.under(tableTaker).text(l.ProcessId).end(), 1)[0]
		l.First = load[record.Taker](s.rows, key)
	} else if s.rows.Get(key) == nil {
		return
	}
	s.rows.Delete(key)
	l.Queued--
}
