package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
)

// A standby that takes a cluster's place creates one file among that cluster's points, which is never removed.
//
// The problem: some storage ignores the condition on a write, so two standbys could each create that file and read it back.
//
// The invariant: a standby creates it only after it has written a file of its own, its bid, and has then listed no other bid.
// Of two that did so, the later listing would have shown the other's. Where two bids meet, the higher is withdrawn.
const successionFile, bidPrefix = "promoted", "promoting-"

var (
	// ErrSuperseded says that a standby has made its claim.
	ErrSuperseded = errors.New("a standby has been promoted in the place of the cluster")
	// ErrRivalMustYield says that the claim is worth repeating soon.
	ErrRivalMustYield = errors.New("two promotions have met")
)

// ClaimSuccession returns ErrSuperseded if another standby was first. The one that was can repeat it.
func (p Points) ClaimSuccession(standby uint64) error {
	bid := fmt.Sprintf("%s%016x", bidPrefix, standby)
	if claimed, err := p.Place.Has(successionFile); err != nil {
		return err
	} else if claimed {
		// A write that was given up may have arrived after its standby had withdrawn.
		if stands, err := p.Place.Has(bid); err != nil || !stands {
			return cmp.Or(err, p.superseded())
		}
		return p.CheckSuccession(standby)
	}
	if _, err := Claim(p.Place, bid, standby); err != nil {
		return err
	}
	if err := p.checkOnlyBid(bid); err != nil {
		return err
	}
	ours, err := Claim(p.Place, successionFile, standby)
	if err != nil {
		return fmt.Errorf("the claim may have been written, so promote again once you have mended this: %w", err)
	} else if !ours {
		return p.superseded()
	}
	return nil
}

func (p Points) checkOnlyBid(bid string) error {
	names, err := p.Place.List("")
	if err != nil {
		return err
	}
	if !slices.Contains(names, bid) {
		return fmt.Errorf("%s does not list a file that has just been written, so it cannot keep two promotions apart", p.Place)
	}
	rivals := slices.DeleteFunc(names, func(name string) bool { return name == bid || !strings.HasPrefix(name, bidPrefix) })
	if len(rivals) == 0 {
		return nil
	}
	rival := slices.Min(rivals)
	contest := fmt.Errorf("another standby is being promoted: if it is gone for good, delete %s and promote again", p.Place.Sub(rival))
	if bid < rival {
		return fmt.Errorf("%w, since %w", ErrRivalMustYield, contest)
	}
	return errors.Join(contest, p.Place.Remove(bid))
}

// CheckSuccession returns ErrSuperseded if the cluster has a successor, other than some standby, which may be zero.
// Any other error says that this is not known.
func (p Points) CheckSuccession(except uint64) error {
	if claimed, err := p.Place.Has(successionFile); !claimed {
		return err
	}
	if except != 0 {
		if found, err := readClaim(p.Place, successionFile); found == claimText(except) || err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return p.superseded()
}

func (p Points) superseded() error {
	return fmt.Errorf("%w, as %s says", ErrSuperseded, p.Place.Sub(successionFile))
}
