package backup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"
)

// RefusesWrites reports whether an error says that a place takes no files, and not that it has failed or is full.
func RefusesWrites(err error) bool {
	return slices.ContainsFunc([]error{fs.ErrPermission, errors.ErrUnsupported, syscall.EROFS}, func(cause error) bool { return errors.Is(err, cause) })
}

// IsFull reports whether an error says that a place has no room.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Claim creates a file that names its owner, unless the place has one under that name. It reports whether the file is this owner's.
func Claim(place Place, name string, owner uint64) (ours bool, err error) {
	text := claimText(owner)
	if found, err := readClaim(place, name); err == nil {
		return found == text, nil
	}
	file, err := place.Create(name, owner)
	if err != nil {
		return false, err
	}
	if _, err := io.WriteString(file, text); err != nil {
		file.Abort()
		return false, err
	}
	if err := file.Commit(); err != nil {
		return false, err
	}
	found, err := readClaim(place, name) // Another owner may have been quicker.
	return found == text, err
}

const claimLayout = "%016x\n"

func claimText(owner uint64) string { return fmt.Sprintf(claimLayout, owner) }

// Claimant returns the owner that a file of Claim names, or fs.ErrNotExist.
func Claimant(place Place, name string) (owner uint64, err error) {
	text, err := readClaim(place, name)
	if err != nil {
		return 0, err
	}
	if _, err := fmt.Sscanf(text, claimLayout, &owner); err != nil {
		return 0, fmt.Errorf("%s is damaged: %w", place.Sub(name), err)
	}
	return owner, nil
}

func readClaim(place Place, name string) (string, error) {
	const maxBytes = 64
	file, err := place.Open(name)
	if err != nil {
		return "", err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxBytes))
	return string(text), err
}
