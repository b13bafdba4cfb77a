package view

import (
	"encoding/binary"

	"github.com/millrace-io/millrace/internal/view/index"
)

// A follower that takes its leader's rows hears of no steps, and would have to fold each
// journal that grew. So the leader's view passes on what it heard: the index's format, and
// for each step the instance's key and its entry after a length.

// Tell begins or ends the gathering of news.
func (v *View) Tell(on bool) {
	v.news = nil
	if on {
		v.news = []byte{index.Format}
	}
}

func (v *View) tell(key uint64, entry []byte) {
	if v.news != nil {
		v.news = binary.AppendUvarint(binary.BigEndian.AppendUint64(v.news, key), uint64(len(entry)))
		v.news = append(v.news, entry...)
	}
}

// TakeIndexDelta returns the steps since it or Tell was last called.
func (v *View) TakeIndexDelta() []byte {
	news := v.news
	v.news = append(make([]byte, 0, len(news)), index.Format)
	return news
}

// ApplyIndexDelta takes in another view's news, of steps whose rows the shard has just been given.
func (v *View) ApplyIndexDelta(news []byte) {
	readable := news[0] == index.Format
	for news = news[1:]; len(news) > 0 && v.listening(); {
		size, n := binary.Uvarint(news[8:])
		key := binary.BigEndian.Uint64(news)
		entry := news[8+n:][:size]
		from := len(v.heard.entries)
		if readable {
			v.heard.entries = append(v.heard.entries, entry...)
		}
		v.heard.note(key, from)
		news = news[8+n+len(entry):]
	}
}
