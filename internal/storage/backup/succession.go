package backup

import (
	"errors"
	"fmt"
	"io/fs"
)

// A standby that takes a cluster's place creates one file among that cluster's points. Only one can, and the file is never removed.
const successionFile = "promoted"

// ErrSuperseded says that this has happened.
var ErrSuperseded = errors.New("a standby has been promoted in the place of the cluster")

// ClaimSuccession returns ErrSuperseded if another standby was first. The one that was can repeat it.
func (p Points) ClaimSuccession(standby uint64) error {
	ours, err := Claim(p.Place, successionFile, standby)
	if err == nil && !ours {
		return p.superseded()
	}
	return err
}

// CheckSuccession returns ErrSuperseded if the cluster has a successor, other than some standby, which may be zero.
// Any other error says that this is not known.
func (p Points) CheckSuccession(except uint64) error {
	switch found, err := readClaim(p.Place, successionFile); {
	case errors.Is(err, fs.ErrNotExist), err == nil && except != 0 && found == claimText(except):
		return nil
	case err != nil:
		return err
	}
	return p.superseded()
}

func (p Points) superseded() error {
	return fmt.Errorf("%w, as %s says", ErrSuperseded, p.Place.Sub(successionFile))
}
