package rows

import (
	"encoding/binary"
	"errors"
)

// JournalTail returns the steps in an instance's row, and the last version that is in chunks instead. Every format has had this layout.
func JournalTail(row []byte) (chunked uint64, tail []byte, err error) {
	var head [4]uint64
	for i := range head {
		value, size := binary.Uvarint(row)
		if size <= 0 {
			return 0, nil, errors.New("an instance's head is cut short")
		}
		head[i] = value
		row = row[size:]
	}
	if len(row) == 0 || int(row[len(row)-1]) >= len(row) {
		return 0, nil, errors.New("an instance's replay offset is cut short")
	}
	return head[1], row[:len(row)-1-int(row[len(row)-1])], nil
}
