package shard

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A mailbox is where the messages and the waits of one name and correlation key
// meet, in the slot of that key. Each process has a lane through it, because a
// message reaches one instance of each.
//
// A lane makes one offer at a time and waits for the answer. With more under way,
// a message whose taker had left could pass to an instance that has already taken
// a later one. An offer can carry many messages instead; see offers.go.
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
	*b = mailbox{Mailbox: record.Mailbox{Consumers: b.Consumers[:0]}, key: b.key[:0]}
	r.used++
	return b
}

// mailbox loads a mailbox or makes an empty one. A message without a correlation key
// has one of its own, named by its id, unless it was referred; see keyless.go.
// It is valid until the next command.
func (s *Shard) mailbox(slot uint32, name, correlationKey, messageID string) *mailbox {
	b := s.mailboxes.blank()
	b.key = append(b.key, tableMailbox).slot(slot).text(name).text(correlationKey)
	b.name = name
	b.correlationKey = correlationKey
	if correlationKey == "" && messageID != "" {
		b.key = b.key.text(messageID)
	}
	row := s.rows.Get(b.key)
	decode(row, b)
	b.stored = row != nil
	b.LeadsToSignalWait = b.LeadsToSignalWait || s.relayed(b.BarrierPaths)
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
		b.Consumers = slices.DeleteFunc(b.Consumers, func(l *record.Consumer) bool { return l.First == nil && l.Started == 0 })
	}
	switch empty := b.Newest == nil && b.Filed == 0 && len(b.Consumers) == 0; {
	case !empty && b.stored:
		s.rows.Put(b.key, s.encode(b))
	case !empty:
		s.rows.Insert(b.key, s.encode(b))
	case b.stored:
		s.rows.Delete(b.key)
	}
}

func (b *mailbox) lane(processID string) *record.Consumer {
	for _, l := range b.Consumers {
		if l.ProcessId == processID {
			return l
		}
	}
	b.Consumers = append(b.Consumers, &record.Consumer{ProcessId: processID})
	return b.Consumers[len(b.Consumers)-1]
}

func (s *Shard) message(key uint64) *record.Message {
	return load[record.Message](s.rows, in(tableMessage).key(key))
}

func (s *Shard) messageOf(b *mailbox, letter *record.BufferedMessage) *record.Message {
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
		s.renewIfExpired(cmd, b, first)
		return s.published(cmd, b, first.Message)
	}
	if op.CorrelationKey == "" && !cmd.Referred && s.refer(cmd, op, b) {
		return Result{Receipt: &record.Receipt{Referred: true}}
	}
	if l := b.congestedLane(); l != nil {
		return refuse(api.Code_RESOURCE_EXHAUSTED,
			"%d messages of this name and correlation key are already waiting to be taken by process %q; nothing was stored, try again later", maxHeldPublications, l.ProcessId)
	}

	key := s.newKey(cmd.Slot)
	msg := &record.Message{
		Name: op.Name, CorrelationKey: op.CorrelationKey, MessageId: id, Variables: op.Variables,
		PublishedAt: s.meta.Now, ExpiresAt: s.meta.Now + op.TimeToLive, Position: b.Last + 1, Starts: cmd.Definitions, Referred: cmd.Referred,
	}
	s.rows.Insert(in(tableMessage).key(key), s.encode(msg))
	s.sweepAt(msg.ExpiresAt+s.meta.Settings.DedupWindow, sweepMessage, numberValue(key))
	s.enqueue(b, &record.BufferedMessage{Message: key, Fingerprint: cmd.Fingerprint, MessageId: id, ExpiresAt: msg.ExpiresAt}, msg)
	return s.published(cmd, b, key)
}

// renewIfExpired gives a repeated message that has expired with no taker a new time to live.
//
// The lanes may have passed its letter, so it gets another at the end of the mailbox. It keeps its first
// letter too, so that a wait which opened in time but is heard of late gets it in its first place. Whichever
// letter a process comes to second is passed over, because the message says who has taken it.
func (s *Shard) renewIfExpired(cmd *record.Command, b *mailbox, known *record.BufferedMessage) {
	if known.ExpiresAt >= s.meta.Now {
		return
	}
	msg := s.message(known.Message)
	if msg.ExpiresAt >= s.meta.Now || len(msg.Deliveries) > 0 {
		return
	}
	if msg.FirstPosition == 0 {
		msg.FirstPosition = msg.Position
	} else {
		s.removeLetter(b, msg.Position)
	}
	msg.Position = b.Last + 1
	msg.ExpiresAt = s.meta.Now + cmd.Request.GetPublish().TimeToLive
	msg.Starts = cmd.Definitions
	s.rows.Put(in(tableMessage).key(known.Message), s.encode(msg))
	s.enqueue(b, &record.BufferedMessage{
		Message: known.Message, Fingerprint: known.Fingerprint, MessageId: msg.MessageId, ExpiresAt: msg.ExpiresAt, Renewal: true,
	}, msg)
}

// enqueue puts a stored message at the end of its mailbox, and lets each lane act on it.
func (s *Shard) enqueue(b *mailbox, letter *record.BufferedMessage, msg *record.Message) {
	s.addLetter(b, letter)
	b.published = msg
	for _, definition := range msg.Starts {
		if l := b.lane(s.model(definition).ID); !l.Startable {
			l.Startable = true
			l.StartCursor = b.Last - 1
		}
	}
	for _, l := range b.Consumers {
		if l.HoldFrom == 0 && mustHoldPublication(l) {
			l.HoldFrom = letter.Position
		}
	}
	s.advanceLanes(b, letter.Message)
	s.saveMailbox(b)
}

// hearOfWait takes in how a wait stands, which may be its answer to an offer. The reply is held for a
// chained wait that is offered a message as it opens.
func (s *Shard) hearOfWait(slot uint32, news *record.SubscriptionUpdate) (result Result) {
	b := s.mailbox(slot, news.Name, news.CorrelationKey, "")
	l := b.lane(news.ProcessId)
	answersOffer := sameWait(l.OfferedTo, news.Subscription) && (news.Closed || news.Took == l.OfferedMessage)
	if answersOffer {
		s.endOffer(b, l, news)
	}
	// An answer says nothing new about a wait that is not queued: its closing has overtaken that answer.
	if news.Closed {
		s.removeTaker(b, l, news.Subscription)
	} else if news.Took == 0 || s.queued(b, l, news.Subscription) {
		s.addTaker(b, l, news.Subscription)
	}
	if answersOffer && news.Successor != nil {
		s.addTaker(b, l, news.Successor)
	}
	s.advance(b, l)
	s.saveMailbox(b)

	if news.Subscription.LeadsToSignalWait && opens(news) && sameWait(l.OfferedTo, news.Subscription) {
		return Result{Barrier: l.OfferedMessage, Provisional: true}
	}
	if news.Subscription.HasDeadline && !news.Closed && mayOweAcknowledged(l) {
		return Result{Receipt: &record.Receipt{AskAgain: true}}
	}
	return Result{}
}

// endOffer notes which messages of the lane's offer were taken, if any.
func (s *Shard) endOffer(b *mailbox, l *record.Consumer, answer *record.SubscriptionUpdate) {
	if answer.Took == l.OfferedMessage {
		s.taken(l, l.OfferedPosition, l.OfferedMessage, answer.Subscription.Instance)
		for _, key := range answer.TookFollowing {
			s.noteDelivery(l, key, answer.Subscription.Instance)
		}
		s.effects.Released = append(s.effects.Released, answer.TookFollowing...)
		l.LastFollowing = uint32(len(answer.TookFollowing))
	}
	if b.LeadsToSignalWait || l.HoldFrom != 0 {
		s.effects.Released = append(s.effects.Released, l.OfferedMessage)
	}
	l.OfferedTo = nil
	l.OfferedMessage = 0
	l.OfferedPosition = 0
}

// advance offers the lane's next message to its first wait. Failing that, it
// lets a message start an instance, if none that it started is active.
func (s *Shard) advance(b *mailbox, l *record.Consumer) {
	if l.HoldFrom != 0 && l.WithDeadline == 0 && l.Returning == 0 {
		s.releasePublications(b, l)
	}
	if l.OfferedTo != nil {
		return
	}
	if l.First != nil {
		if letter, msg := s.nextForWait(b, l, claimOf(l, l.First)); letter != nil {
			s.offer(b, l, letter, msg)
			return
		}
	}
	l.HoldFrom = 0 // The process has taken all the messages that were held.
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

func (s *Shard) taken(l *record.Consumer, position, key, instance uint64) {
	s.noteDelivery(l, key, instance)
	if position == l.Cursor+1 {
		l.Cursor = position
	}
}

func (s *Shard) noteDelivery(l *record.Consumer, key, instance uint64) {
	// Two encoded messages, one after the other, decode as one.
	delivery, err := (&record.Message{Deliveries: []*api.Delivery{{ProcessId: l.ProcessId, InstanceKey: instance}}}).MarshalVT()
	check(err)
	row := in(tableMessage).key(key)
	s.encoded = append(append(s.encoded[:0], s.rows.Get(row)...), delivery...)
	s.rows.Put(row, s.encoded)
}

// vacate tells the mailbox that started an instance that it has ended. It goes
// as mail, since that mailbox may be the one running the instance right now.
func (s *Shard) vacate(i *instance) {
	if i.StartCorrelationKey != "" {
		s.post(&record.Envelope{Slot: keys.Slot(i.Key), BarrierInstance: s.holdOfExit(i), StartedInstanceEnded: &record.StartedInstanceEnded{
			Name: i.StartMessage, CorrelationKey: i.StartCorrelationKey, ProcessId: i.ModelAt(1).ID, Instance: i.Key, Since: s.meta.Now,
		}})
	}
}

func (s *Shard) hearOfVacancy(m *record.Envelope) Result {
	v := m.StartedInstanceEnded
	b := s.mailbox(m.Slot, v.Name, v.CorrelationKey, "")
	l := b.lane(v.ProcessId)
	if l.Started == v.Instance {
		l.Started = 0
		l.VacantSince = v.Since
		s.advance(b, l)
		b.LeadsToSignalWait = b.LeadsToSignalWait || m.BarrierInstance != 0 && l.OfferedTo != nil
		s.saveMailbox(b)
	}
	switch {
	case m.BarrierInstance == 0:
		return Result{}
	case l.Started == 0: // A start may yet follow the answer to an offer.
		return Result{Barrier: l.OfferedMessage, Provisional: l.OfferedTo != nil}
	default:
		return Result{Barrier: s.hold(s.instance(l.Started))}
	}
}

func takerKey(b *mailbox, l *record.Consumer, t *record.Subscription) rowKey {
	return b.key.under(tableTaker).text(l.ProcessId).time(t.OpenedAt).key(t.Instance).number(t.Wait)
}

func (s *Shard) queued(b *mailbox, l *record.Consumer, t *record.Subscription) bool {
	return s.queuedTaker(b, l, t) != nil
}

// queuedTaker returns a wait as the lane knows it, or nil.
func (s *Shard) queuedTaker(b *mailbox, l *record.Consumer, t *record.Subscription) *record.Subscription {
	if sameWait(l.First, t) {
		return l.First
	}
	if l.Queued == 0 {
		return nil
	}
	return load[record.Subscription](s.rows, takerKey(b, l, t))
}

// addTaker queues a wait by the time it opened. The first in the queue then has
// a claim to every message that a later one has.
func (s *Shard) addTaker(b *mailbox, l *record.Consumer, heard *record.Subscription) {
	t := &record.Subscription{
		Instance: heard.Instance, Wait: heard.Wait, OpenedAt: heard.OpenedAt, LeadsToSignalWait: heard.LeadsToSignalWait, BarrierPaths: heard.BarrierPaths,
		HasDeadline: heard.HasDeadline, Returns: heard.Returns, StaysOpen: heard.StaysOpen,
	}
	// However the two shards' clocks differ, the wait is open by now.
	t.Leeway = max(heard.Leeway, t.OpenedAt-s.meta.Now)
	b.LeadsToSignalWait = b.LeadsToSignalWait || t.LeadsToSignalWait
	b.BarrierPaths |= t.BarrierPaths
	if known := s.queuedTaker(b, l, t); known != nil {
		s.updateTaker(b, l, known, t)
		return
	}
	countTaker(l, t)
	if l.First == nil {
		l.First = t
		return
	}
	key := takerKey(b, l, t)
	if firstKey := takerKey(b, l, l.First); bytes.Compare(key, firstKey) < 0 {
		l.First, t, key = t, l.First, firstKey
	}
	s.rows.Insert(key, s.encode(t))
	l.Queued++
}

// updateTaker adds to a queued wait what a migration has given it. It takes nothing away, since
// older news can come after newer.
func (s *Shard) updateTaker(b *mailbox, l *record.Consumer, known, heard *record.Subscription) {
	gained := &record.Subscription{HasDeadline: heard.HasDeadline && !known.HasDeadline, Returns: heard.Returns && !known.Returns}
	if !gained.HasDeadline && !gained.Returns {
		return
	}
	countTaker(l, gained)
	known.HasDeadline = known.HasDeadline || gained.HasDeadline
	known.Returns = known.Returns || gained.Returns
	if known != l.First {
		s.rows.Put(takerKey(b, l, known), s.encode(known))
	}
}

func (s *Shard) removeTaker(b *mailbox, l *record.Consumer, t *record.Subscription) {
	known := s.queuedTaker(b, l, t)
	if known == nil {
		return
	}
	uncountTaker(l, known)
	if known == l.First && l.Queued == 0 {
		l.First = nil
		return
	}
	key := takerKey(b, l, t)
	if known == l.First {
		key = s.firstKeys(key, b.key.under(tableTaker).text(l.ProcessId).end(), 1)[0]
		l.First = load[record.Subscription](s.rows, key)
	}
	s.rows.Delete(key)
	l.Queued--
}
