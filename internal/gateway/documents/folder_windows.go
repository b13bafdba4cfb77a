package documents

import (
	"os"
	"syscall"
)

// inodeOf returns the file index, which is the inode number of Windows.
func inodeOf(dir string) (uint64, error) {
	file, err := os.Open(dir)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	var info syscall.ByHandleFileInformation
	err = syscall.GetFileInformationByHandle(syscall.Handle(file.Fd()), &info)
	return uint64(info.FileIndexHigh)<<32 | uint64(info.FileIndexLow), err
}
