package consumer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/millrace-io/millrace/client"
)

// A copy sees one tenant's models, so it would commit the records of another tenant in the same group. Default groups
// therefore differ by tenant, and a group that a model names belongs, for one topic, to the tenant that has it first.

const defaultClientID = "millrace"

func (c *Config) tenant() string { return cmp.Or(c.Client.Tenant(), client.DefaultTenant) }

// ofTenant returns a default name as this tenant has it.
func (c *Config) ofTenant(name string) string {
	if c.tenant() == client.DefaultTenant {
		return name
	}
	return name + "@" + c.tenant()
}

// checkGroupIsOurs goes by the notes of the group's offsets, and by the names of members that may have committed none yet.
func (s *session) checkGroupIsOurs(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, kafkaTimeout)
	defer cancel()
	admin := kadm.NewClient(s.side)
	offsets, err := s.offsetsOf(ctx, s.group)
	if err != nil {
		return err
	}
	groups, err := admin.DescribeGroups(ctx, s.group)
	if err != nil {
		return fmt.Errorf("cannot read the group's members: %w", err)
	}
	isTaken := slices.ContainsFunc(groups[s.group].Members, func(m kadm.DescribedGroupMember) bool {
		joined, ok := m.Join.AsConsumer()
		program, _, _ := strings.Cut(m.ClientID, "@")
		return ok && slices.Contains(joined.Topics, s.topic) && program == defaultClientID && m.ClientID != s.ofTenant(defaultClientID)
	})
	var owners []string
	for _, offset := range offsets {
		if owner := noteOf(&offset.Metadata).Tenant; owner != "" {
			owners = append(owners, owner)
		}
	}
	if len(owners) > 0 {
		isTaken = slices.Min(owners) != s.tenant()
	}
	if isTaken {
		return errors.New("another tenant consumes the topic in this group, and each would miss the other's records: deploy the model with another group")
	}
	return nil
}

func (s *session) offsetsOf(ctx context.Context, group string) (map[int32]kadm.OffsetResponse, error) {
	offsets, err := kadm.NewClient(s.side).FetchOffsets(ctx, group)
	err = cmp.Or(err, offsets.Error())
	if err != nil && !errors.Is(err, kerr.GroupIDNotFound) {
		return nil, fmt.Errorf("cannot read the offsets of the group %s: %w", group, err)
	}
	return offsets[s.topic], nil
}

// formerOffsets returns those that an earlier release left in the default group that all tenants shared.
func (s *session) formerOffsets(ctx context.Context) (map[int32]kadm.OffsetResponse, error) {
	if s.formerGroup == "" {
		return nil, nil
	}
	offsets, err := s.offsetsOf(ctx, s.formerGroup)
	if errors.Is(err, kerr.GroupAuthorizationFailed) {
		return nil, nil // So it was not this tenant's.
	}
	for number, offset := range offsets {
		if offset.At < 0 || noteOf(&offset.Metadata).Tenant != "" {
			delete(offsets, number)
		}
	}
	return offsets, err
}
