//go:build unix

package node

import (
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"

	"github.com/millrace-io/millrace/internal/cluster/upgrade"
)

// Continue replaces the process by the next build. It returns only if that fails.
func (h *HandedOver) Continue() error {
	next := os.Getenv(upgrade.NextBinary)
	if err := errors.Join(os.Unsetenv(upgrade.NextBinary), os.Setenv(upgrade.Sockets, h.sockets)); err != nil {
		return err
	}
	return become(next)
}

// Continue replaces the process by the earlier build. It returns only if that fails.
func (b *EarlierBuild) Continue() error {
	if err := os.Setenv(upgrade.NextBinary, b.self); err != nil {
		return err
	}
	return become(b.binary)
}

// become runs another binary in this process, with the same arguments. A supervisor and its signals notice no change.
func become(binary string) error {
	return fmt.Errorf("run %s: %w", binary, syscall.Exec(binary, append([]string{binary}, os.Args[1:]...), os.Environ()))
}

// passSockets returns copies of the listening sockets that outlast an exec, or nothing if it cannot make them.
func (l *listeners) passSockets() string {
	http := duplicate(l.httpListener)
	grpc := duplicate(l.grpcListener)
	if http < 0 || grpc < 0 {
		_ = syscall.Close(max(http, grpc))
		return ""
	}
	return fmt.Sprint(http, grpc)
}

// duplicate returns -1 if it fails.
func duplicate(listener net.Listener) int {
	copied := -1
	if raw, err := listener.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { copied, _ = syscall.Dup(int(fd)) })
	}
	return copied
}

// inheritSockets returns the two sockets that an earlier build has passed on, or nil.
func inheritSockets() (sockets []net.Listener) {
	var descriptors [2]uintptr
	_, err := fmt.Sscan(os.Getenv(upgrade.Sockets), &descriptors[0], &descriptors[1])
	if errors.Join(err, os.Unsetenv(upgrade.Sockets)) != nil {
		return nil
	}
	for _, descriptor := range descriptors {
		file := os.NewFile(descriptor, "inherited socket")
		socket, err := net.FileListener(file)
		if errors.Join(err, file.Close()) != nil {
			return nil
		}
		sockets = append(sockets, socket)
	}
	return sockets
}
