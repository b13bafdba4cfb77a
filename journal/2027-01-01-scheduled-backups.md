# Backups to S3, on a schedule

Date: 2027-01-01
Status: current for S3; the schedule is superseded by [the continuous backup](2027-01-08-continuous-backup.md)

## The problem

A backup needed a folder that all nodes share, and a cron job outside the cluster. Nothing reported that backups had stopped.

## Decisions

The alternatives were weighed on paper.

- **Parts are streamed to the bucket.** Staging them would need as much free disk as the shards take, just when a full disk may be the reason for the backup.
- **The catalog's leader keeps the schedule,** and judges by the backups that the catalog records. A timer in each node would begin one backup for each node, and would start again at each restart.
  A test kills that leader and waits for the next backup.
- **The metric is the time of the latest whole backup, and not its age.** It stays true when it is scraped late. The interval is a metric too, so the shipped alert needs no editing.

## What has been run

Backing up, verifying and restoring run against the Versity gateway. The systemd unit runs under systemd-nspawn and the image under podman, and each takes a backup there.
The Helm chart has only been linted and rendered.
