package lru

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheLeastRecentlyUsedEntriesMakeRoom(t *testing.T) {
	c := New[int, string](10)
	cached := func() string { return c.Get(1) + c.Get(2) + c.Get(3) }
	c.Put(1, "a", 4)
	c.Put(2, "b", 4)
	c.Get(1)
	c.Put(3, "c", 4)
	require.Equal(t, "ac", cached())

	c.DeleteFunc(func(key int) bool { return key == 3 })
	c.Put(2, "b", 6)
	require.Equal(t, "ab", cached())

	c.Put(3, "large", 11)
	require.Equal(t, "large", cached())
}
