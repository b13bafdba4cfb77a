package rest

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const feedPath = "/api/v1/feed"

func readFeed(c *call) *api.Request {
	return &api.Request{Op: &api.Request_ReadFeed{ReadFeed: &api.ReadFeed{
		Cursor: c.feedCursor(), Limit: uint32(min(c.query("limit"), math.MaxUint32)), AcceptLoss: c.flag("acceptLoss", false),
		ProcessIdPrefix: c.r.URL.Query().Get("processIdPrefix"),
	}}}
}

func (c *call) feedCursor() *api.FeedCursor {
	text := c.r.URL.Query().Get("cursor")
	if position := c.r.URL.Query().Get("position"); position != "" {
		progress, ok := parseProgress(position)
		if !ok || text != "" {
			c.invalid("position is %.40q: send one entry of the position of a search or count, and no cursor", position)
		}
		return progress.Cursor()
	}
	if text == "" {
		return nil
	}
	place, name, named := strings.Cut(text, "_")
	name, count, counted := strings.Cut(name, "_")
	setbacks, badCount := strconv.ParseUint(count, 10, 32)
	cluster, badName := strconv.ParseUint(name, 16, 64)
	before, after, _ := strings.Cut(place, ".")
	progress, ok := parseProgress(before)
	whole, part, divided := strings.Cut(after, ".")
	steps, err := strconv.ParseUint(whole, 10, 32)
	events, badPart := strconv.ParseUint(part, 10, 32)
	if !ok || err != nil || divided && badPart != nil || named && badName != nil || counted && badCount != nil {
		c.invalid("cursor is %.40q: send one that the feed gave, or none for the beginning", text)
	}
	return &api.FeedCursor{Progress: progress, Steps: uint32(steps), Events: uint32(events), Cluster: cluster, Setbacks: uint32(setbacks)}
}

func feedCursorOf(cursor *api.FeedCursor) string {
	if cursor == nil {
		return ""
	}
	text := fmt.Sprintf("%s.%d", progressOf(cursor.Progress), cursor.Steps)
	if cursor.Events != 0 {
		text += fmt.Sprintf(".%d", cursor.Events)
	}
	if cursor.Cluster != 0 {
		text += fmt.Sprintf("_%016x", cursor.Cluster)
	}
	if cursor.Setbacks != 0 {
		text += fmt.Sprintf("_%d", cursor.Setbacks)
	}
	return text
}

// A Feed is a page of the events of one shard.
type Feed struct {
	Events   []FeedEvent `json:"events"`
	Cursor   string      `json:"cursor" doc:"Where to go on."`
	Rest     string      `json:"rest,omitempty" doc:"The cursor for those of the slots asked for that other shards hold. Follow it too."`
	CaughtUp bool        `json:"caughtUp" doc:"The shard has no later events yet."`
	Lost     bool        `json:"lost" doc:"Events were passed over, as acceptLoss allows."`
}

// A FeedEvent is an event and the instance whose journal it is in.
type FeedEvent struct {
	ProcessInstanceKey Key    `json:"processInstanceKey"`
	BusinessID         string `json:"businessId,omitempty"`
	Definition
	Event
}

func feedOf(resp *api.Response) Feed {
	f := resp.GetFeed()
	events := 0
	for _, step := range f.GetSteps() {
		events += len(step.Events)
	}
	feed := Feed{make([]FeedEvent, 0, events), feedCursorOf(f.GetNext()), feedCursorOf(f.GetRest()), f.GetCaughtUp(), f.GetLost()}
	for _, step := range f.GetSteps() {
		for _, e := range step.Events {
			feed.Events = append(feed.Events, FeedEvent{Key(step.InstanceKey), step.BusinessId, definitionOf(step.Definition), eventOf(e)})
		}
	}
	return feed
}
