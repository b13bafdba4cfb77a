package feel

import "github.com/cockroachdb/apd/v3"

// The decimal library has Ln, Exp and Pow, but steers them with math.Log, whose last bit differs
// between processors. These use decimal operations only, a fixed number of times.

// guarded carries enough extra digits for the rounding errors of a series to stay below the
// digits that are kept.
var guarded = decimalContext(64, apd.RoundHalfEven)

// Costs in steps, in proportion to measured times.
const (
	divisionSteps = 8
	seriesSteps   = 2000
)

var decimalOne = apd.New(1, 0)

func rounded(e *apd.ErrDecimal, d *apd.Decimal) (r Number, ok bool) {
	if e.Err() != nil {
		return Number{}, false
	}
	r, ok = r.checked(decimal128.Round(&r.d, d))
	return r.reduced(), ok
}

func (m *machine) power(base, exponent Number) (Number, bool) {
	e := apd.MakeErrDecimal(guarded)
	if n, whole := exponent.Int64(); whole {
		return rounded(&e, m.wholePower(&e, &base.d, n))
	}
	if base.d.Sign() <= 0 {
		return Number{}, base.d.IsZero() && exponent.d.Sign() > 0
	}
	product := m.logarithm(&e, &base.d)
	return rounded(&e, m.exponential(&e, e.Mul(product, product, &exponent.d)))
}

func (m *machine) wholePower(e *apd.ErrDecimal, base *apd.Decimal, n int64) *apd.Decimal {
	result := apd.New(1, 0)
	square := new(apd.Decimal).Set(base)
	for rest := n; rest != 0; rest /= 2 {
		m.spend(2 * divisionSteps)
		if rest != n {
			e.Mul(square, square, square)
		}
		if rest%2 != 0 {
			e.Mul(result, result, square)
		}
	}
	if n < 0 {
		e.Quo(result, decimalOne, result)
	}
	return result
}

// exponential sums the Taylor series of x/2^20, which converges quickly for every x whose
// result is in range, and squares the sum 20 times.
func (m *machine) exponential(e *apd.ErrDecimal, x *apd.Decimal) *apd.Decimal {
	const divisor, terms, largest = 1 << 20, 24, 15_000
	m.spend(seriesSteps)
	sum := apd.New(1, 0)
	term := apd.New(1, 0)
	if x.NumDigits()+int64(x.Exponent) < -2*precision {
		return sum
	}
	// Beyond this size the squaring is sure to leave the range, and so to report the failure.
	small := new(apd.Decimal).Set(x)
	if new(apd.Decimal).Abs(x).Cmp(apd.New(largest, 0)) > 0 {
		small.SetInt64(largest)
	}
	for i := range int64(terms) {
		e.Quo(term, e.Mul(term, term, small), apd.New((i+1)*divisor, 0))
		e.Add(sum, sum, term)
	}
	return m.wholePower(e, sum, divisor)
}

// logarithm writes a positive x as f × 10^k with f between 0.3 and 3.
func (m *machine) logarithm(e *apd.ErrDecimal, x *apd.Decimal) *apd.Decimal {
	m.spend(2 * seriesSteps)
	k := x.NumDigits() + int64(x.Exponent)
	f := new(apd.Decimal).Set(x)
	f.Exponent -= int32(k)
	if f.Cmp(apd.New(3, -1)) < 0 {
		f.Exponent++
		k--
	}
	ln10, _, _ := apd.NewFromString("2.302585092994045684017991454684364207601101488628772976033327901")
	result := logarithmNearOne(e, f)
	return e.Add(result, result, e.Mul(ln10, ln10, apd.New(k, 0)))
}

// logarithmNearOne sums 2(z + z³/3 + z⁵/5 + ...) for z = (f-1)/(f+1).
func logarithmNearOne(e *apd.ErrDecimal, f *apd.Decimal) *apd.Decimal {
	const terms = 90
	var z, square, term apd.Decimal
	e.Quo(&z, e.Sub(&z, f, decimalOne), e.Add(&term, f, decimalOne))
	e.Mul(&square, &z, &z)
	// Horner's rule, from the smallest term, keeps every exponent small.
	sum := new(apd.Decimal)
	for i := int64(terms); i >= 0; i-- {
		e.Add(sum, e.Mul(sum, sum, &square), e.Quo(&term, apd.New(2, 0), apd.New(2*i+1, 0)))
	}
	return e.Mul(sum, sum, &z)
}
