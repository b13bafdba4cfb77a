package lz

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func noise(random *rand.Rand, length, values int) []byte {
	b := make([]byte, length)
	for i := range b {
		b[i] = byte(random.IntN(values))
	}
	return b
}

// inPieces cuts a dictionary at places that depend on its length. Some pieces are empty.
func inPieces(dictionary []byte) (pieces [][]byte) {
	random := rand.New(rand.NewPCG(uint64(len(dictionary)), 0))
	for len(dictionary) > 0 {
		n := min(len(dictionary), random.IntN(1<<random.IntN(16)))
		pieces = append(pieces, dictionary[:n:n])
		dictionary = dictionary[n:]
	}
	return pieces
}

func unpack(dictionary, packed []byte) ([]byte, error) { return Unpack(inPieces(dictionary), packed) }

func roundTrip(t testing.TB, dictionary, text []byte) (packed []byte) {
	packed = Pack(inPieces(dictionary), text, func() {})
	unpacked, err := unpack(dictionary, packed)
	require.NoError(t, err)
	require.True(t, bytes.Equal(text, unpacked))
	return packed
}

// patchwork has pieces of the dictionary, of itself and of noise.
func patchwork(random *rand.Rand, dictionary []byte, length int) []byte {
	all := slices.Clone(dictionary)
	for len(all) < len(dictionary)+length {
		n := random.IntN(1 << random.IntN(12))
		if n < len(all) && random.IntN(2) == 0 {
			all = append(all, all[random.IntN(len(all)-n):][:n]...)
		} else {
			all = append(all, noise(random, n, 1<<random.IntN(9))...)
		}
	}
	return all[len(dictionary):][:length]
}

func TestTextsComeBackAsTheyWere(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		dictionary := noise(random, random.IntN(1<<random.IntN(15)), 256)
		roundTrip(t, dictionary, patchwork(random, dictionary, random.IntN(1<<random.IntN(15))))
	}
	dictionary := noise(random, maxAddress, 256)
	roundTrip(t, dictionary, patchwork(random, dictionary, 2*maxAddress))
}

// Quadratic work would take hours here.
func TestLongRunsOfAShortPatternComeBack(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	for period := 1; period <= 2*minCopied; period++ {
		text := bytes.Repeat(noise(random, period, 256), (maxAddress+maxDictionary)/period)
		roundTrip(t, nil, text)
		roundTrip(t, text[:maxDictionary/2], text)
	}
}

func TestWhatTheDictionaryHasIsNotSent(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	dictionary := noise(random, 300<<10, 256)
	var text []byte
	for range 1000 {
		text = append(append(text, noise(random, 10, 256)...), dictionary[random.IntN(len(dictionary)-100):][:100]...)
	}
	packed := roundTrip(t, dictionary, text)
	require.Less(t, len(packed), 1000*(10+stepBytes+5))

	roundTrip(t, text, dictionary)
	require.Equal(t, packed, roundTrip(t, dictionary, text), "an earlier call has changed the result")

	_, err := unpack(noise(random, len(dictionary), 256), packed)
	require.ErrorIs(t, err, ErrDamaged)
	_, err = unpack(dictionary[:len(dictionary)-1], packed)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestDamageNeverGivesAnotherText(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	dictionary := noise(random, 1000, 256)
	text := patchwork(random, dictionary, 3000)
	packed := roundTrip(t, dictionary, text)
	for at := range packed {
		_, err := unpack(dictionary, packed[:at])
		require.ErrorIs(t, err, ErrDamaged)
		spoiled := slices.Clone(packed)
		spoiled[at] ^= 1 << random.IntN(8)
		unpacked, err := unpack(dictionary, spoiled)
		require.True(t, err != nil || bytes.Equal(text, unpacked), at)
	}
}

func FuzzPackAndUnpack(f *testing.F) {
	f.Add([]byte("a dictionary that has a sentence"), bytes.Repeat([]byte("and a text that has a sentence, "), 4))
	f.Add([]byte{}, Pack(nil, make([]byte, 100), func() {}))
	f.Fuzz(func(t *testing.T, dictionary, text []byte) {
		roundTrip(t, dictionary, text)
		_, _ = unpack(dictionary, text)
	})
}
