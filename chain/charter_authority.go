package chain

import (
	"errors"
	"fmt"
)

// checkAuthority checks that the operator and the voting keys have signed an announcement for ch and for an era.
// That is the part of [Charter.Judge] which needs no block.
func (ch *Charter) checkAuthority(c *Change, era Era) error {
	if c.Proposal != nil {
		if err := ch.checkProposer(c.Proposal, era); err != nil {
			return err
		}
		return ch.checkApprovals(c)
	}
	for _, r := range c.Rotations {
		if err := ch.Verify(ch.IndexOfName(r.Member.Name), RotationPurpose, r.Claim(), r.Signature); err != nil {
			return fmt.Errorf("the rotation of %s: %w", r.Member.Name, err)
		}
	}
	return nil
}

// checkProposer checks that a proposal is for ch and for an era, and that the operator has signed it if it needs that.
func (ch *Charter) checkProposer(m *Motion, era Era) error {
	switch {
	case m.Era != era:
		return fmt.Errorf("%w: it was proposed in era %d, and the chain is in era %d", ErrStaleChange, m.Era, era)
	case m.Follows != ch.approved.ID || m.Seen < ch.approved.Number || m.Seen > ch.Number:
		return fmt.Errorf("%w: it does not follow charter %d, which was the last to be approved", ErrStaleChange, ch.approved.Number)
	case m.IsSigned() && !ch.signedBy(ch.Operator, proposalPurpose, m.appendContent(nil), m.Signature):
		return fmt.Errorf("%w: the proposal was not signed by this chain's operator", ErrSignature)
	case !m.IsSigned() && !ch.replacesOnlyOperator(m):
		return fmt.Errorf("%w: without the operator's signature only the operator's key can be replaced", ErrSignature)
	}
	return nil
}

func (ch *Charter) checkApprovals(c *Change) error {
	var approvers Set
	for i, id := 0, c.Proposal.ID(); i < len(c.Approvals); i++ {
		if i > 0 && c.Approvals[i-1].Validator >= c.Approvals[i].Validator {
			return errors.New("the approvals must be listed in order, each once")
		}
		if err := ch.VerifyApproval(c.Proposal, id, c.Approvals[i]); err != nil {
			return err
		}
		approvers.Add(c.Approvals[i].Validator)
	}
	if !ch.IsApproved(c.Proposal, approvers) {
		return ErrLacksApprovals
	}
	return nil
}
