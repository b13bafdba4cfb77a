package serve

import (
	"cmp"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A poller says which of many sockets have input. It is an epoll instance, for which Go's own poller waits.
type poller struct {
	file      *os.File
	raw       syscall.RawConn
	events    [eventLoopBatch]unix.EpollEvent
	pollSlots [eventLoopBatch]int32
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	_ = unix.SetNonblock(fd, true) // Neither of these fails for an open file.
	p := &poller{file: os.NewFile(uintptr(fd), "epoll")}
	p.raw, _ = p.file.SyscallConn()
	return p, nil
}

func (p *poller) watch(socket syscall.RawConn, pollSlot int32) error {
	return p.control(unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: pollSlot})
}

func (p *poller) unwatch(socket syscall.RawConn) {
	_ = p.control(unix.EPOLL_CTL_DEL, socket, nil) // Closing either of the two has the same effect.
}

func (p *poller) control(op int, socket syscall.RawConn, event *unix.EpollEvent) error {
	var ofSocket, ofCall error
	ofPoller := p.raw.Control(func(epoll uintptr) {
		ofSocket = socket.Control(func(fd uintptr) { ofCall = unix.EpollCtl(int(epoll), op, int(fd), event) })
	})
	return cmp.Or(ofPoller, ofSocket, ofCall)
}

// await returns the poll slots of some sockets that have input or have ended.
func (p *poller) await() ([]int32, error) {
	var n int
	err := p.raw.Read(func(epoll uintptr) bool {
		for err := error(unix.EINTR); err == unix.EINTR; {
			n, err = unix.EpollWait(int(epoll), p.events[:], 0)
		}
		return n > 0
	})
	if err != nil {
		return nil, err
	}
	for i, event := range p.events[:n] {
		p.pollSlots[i] = event.Fd
	}
	return p.pollSlots[:n], nil
}

func (p *poller) setDeadline(at time.Time) { _ = p.file.SetReadDeadline(at) } // If it is closed, await fails too.

func (p *poller) close() { _ = p.file.Close() }

func receiveNow(fd uintptr, p []byte) (int, error) { return transferNow(unix.SYS_RECVFROM, fd, p, 0) }

func sendNow(fd uintptr, p []byte) (int, error) {
	return transferNow(unix.SYS_SENDTO, fd, p, unix.MSG_NOSIGNAL)
}

// transferNow does not tell Go of its system call, which would have another thread take over if that was slow.
func transferNow(call, fd uintptr, p []byte, flags uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
