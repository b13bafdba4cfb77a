package shardhost

import "github.com/millrace-io/millrace/internal/schema/wire"

// ReportQuotas stands for a ledger that never answers.
func (*rig) ReportQuotas(uint32, *wire.QuotaReports, func([]*wire.QuotaAnswer)) {}
