#!/bin/bash
# Boots a minimal Debian in systemd-nspawn, installs a node as docs/operations.md says, kills it, and takes a backup.
set -euo pipefail
. e2e/install/node.sh
root=$(mktemp -d)
finish() {
  status=$?
  [ $status = 0 ] || journalctl --directory "$root/var/log/journal" --unit millrace --lines 30 --no-pager || true
  [ -z "${machine:-}" ] || { kill "$machine" && wait "$machine"; } || true
  rm -rf --one-file-system "$root"
  exit $status
}
trap finish EXIT

# The packages come from the sources that this machine uses.
shopt -s nullglob
cat /etc/apt/sources.list.d/*.sources /etc/apt/sources.lis[t] | mmdebstrap --quiet --variant=essential --include=systemd,passwd "$(. /etc/os-release && echo "$VERSION_CODENAME")" "$root" -
chmod 755 "$root"
install bin/millrace "$root/usr/local/bin/"
mkdir -p "$root/etc/millrace" "$root/var/log/journal"
millrace=$PWD/bin/millrace
MILLRACE_TOKEN=$(cd "$root/etc/millrace" && $millrace certs localhost >/dev/null && $millrace token ops --role admin)
export MILLRACE_TOKEN
cp deploy/systemd/millrace.service "$root/etc/systemd/system/"
sed -e '/MILLRACE_JOIN/d; s/EXPECT=3/EXPECT=1/; s|/etc/millrace/certs|&/localhost|' deploy/systemd/millrace.env >"$root/etc/millrace/millrace.env"
echo MILLRACE_ADVERTISE=localhost >>"$root/etc/millrace/millrace.env"
chroot "$root" sh -c 'useradd --system millrace && chown -R root:millrace /etc/millrace && chmod -R g+rX /etc/millrace && systemctl enable millrace'

systemd-nspawn --quiet --boot --directory "$root" --private-network --register=no --keep-unit --link-journal=no --console=passive >/dev/null &
machine=$!
await pgrep --parent $machine --exact systemd
init=$(pgrep --parent $machine --exact systemd)
client() { nsenter --target "$init" --net "$millrace" "$@" --address localhost:8080 --ca "$root/etc/millrace/certs/ca.crt"; }
exercise nsenter --target "$init" --all systemctl kill --signal KILL millrace
$millrace backup verify "$root"/var/lib/millrace-backups/*
