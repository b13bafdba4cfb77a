package feel

import (
	"strings"

	"github.com/cockroachdb/apd/v3"
)

// Number is a decimal with the precision and range of IEEE 754 decimal128. A result outside
// that range is null. It remembers trailing zeros, for the sake of string(decimal(price, 2)),
// but nothing other than FEEL's string() shows them.
type Number struct{ d apd.Decimal }

const (
	precision   = 34
	maxExponent = 6144
)

var decimal128 = decimalContext(precision, apd.RoundHalfEven)

func decimalContext(digits uint32, rounding apd.Rounder) *apd.Context {
	return &apd.Context{
		Precision:   digits,
		Rounding:    rounding,
		MaxExponent: maxExponent,
		MinExponent: 1 - maxExponent,
		Traps:       apd.DefaultTraps,
	}
}

func integer[T int | int32 | int64](i T) Number {
	var n Number
	n.d.SetInt64(int64(i))
	return n
}

// checked finishes an operation that wrote to n. Zero loses its sign and any large exponent.
func (n *Number) checked(_ apd.Condition, err error) (Number, bool) {
	if err != nil {
		return Number{}, false
	}
	if n.d.IsZero() {
		n.d.Negative = false
		n.d.Exponent = min(max(n.d.Exponent, -precision), 0)
	}
	return *n, true
}

func (n Number) add(o Number) (r Number, ok bool) { return r.checked(decimal128.Add(&r.d, &n.d, &o.d)) }
func (n Number) sub(o Number) (r Number, ok bool) { return r.checked(decimal128.Sub(&r.d, &n.d, &o.d)) }
func (n Number) mul(o Number) (r Number, ok bool) { return r.checked(decimal128.Mul(&r.d, &n.d, &o.d)) }

func (n Number) quo(o Number) (r Number, ok bool) {
	r, ok = r.checked(decimal128.Quo(&r.d, &n.d, &o.d))
	return r.reduced().padded(int(o.d.Exponent - n.d.Exponent)), ok
}

func (n Number) neg() (r Number) {
	r.d.Neg(&n.d)
	return r
}

func (n Number) cmp(o Number) int { return n.d.Cmp(&o.d) }

func (n Number) reduced() (r Number) {
	r.d.Reduce(&n.d)
	return r
}

// padded writes n with at least scale digits after the point, as far as its precision allows.
func (n Number) padded(scale int) Number {
	if scale <= 0 || int(n.d.Exponent) <= -scale {
		return n
	}
	var zero Number
	zero.d.Exponent = -int32(min(scale, precision))
	r, _ := n.add(zero)
	return r
}

// padding is about how many zeros beyond its digits n needs when it is printed or aligned with
// another number, which is what those operations cost.
func (n Number) padding() int {
	return max(0, int(n.d.Exponent)-precision, -int(n.d.Exponent)-2*precision)
}

// round keeps scale digits after the point.
func (n Number) round(scale int, mode apd.Rounder) (r Number, ok bool) {
	dropped := int64(-scale) - int64(n.d.Exponent)
	if dropped <= 0 {
		return n, true
	}
	// Dropping more than every digit and one zero rounds the same way.
	dropped = min(dropped, precision+2)
	var unit, rest apd.BigInt
	unit.Exp(apd.NewBigInt(10), apd.NewBigInt(dropped), nil)
	r.d.Coeff.QuoRem(&n.d.Coeff, &unit, &rest)
	if rest.Sign() != 0 && mode.ShouldAddOne(&r.d.Coeff, n.d.Negative, rest.Lsh(&rest, 1).Cmp(&unit)) {
		r.d.Coeff.Add(&r.d.Coeff, apd.NewBigInt(1))
	}
	r.d.Negative = n.d.Negative
	r.d.Exponent = int32(-scale)
	return r.checked(decimal128.Round(&r.d, &r.d))
}

// String returns plain decimal notation with no trailing zeros after the point.
func (n Number) String() string {
	var buf [48]byte
	return string(n.append(buf[:0]))
}

func (n Number) append(dst []byte) []byte {
	if n.d.Exponent < 0 {
		n = n.reduced()
	}
	return n.d.Append(dst, 'f')
}

// Int64 returns n if it is whole and fits.
func (n Number) Int64() (int64, bool) {
	if n.d.Exponent == 0 && n.d.Coeff.IsInt64() {
		return int64(n.d.Sign()) * n.d.Coeff.Int64(), true
	}
	i, err := n.d.Int64()
	return i, err == nil
}

// truncated drops the fraction, as Camunda does for positions and counts. It keeps to 32 bits,
// so that sums of positions cannot overflow.
func (n Number) truncated() (int, bool) {
	whole, _ := n.round(0, apd.RoundDown)
	i, ok := whole.Int64()
	return int(i), ok && i == int64(int32(i))
}

// numeralLength returns the length of the unsigned numeral that starts s, or 0.
func numeralLength[T text](s T) int {
	end := skipDigits(s, 0)
	if end < len(s) && s[end] == '.' && skipDigits(s, end+1) > end+1 {
		end = skipDigits(s, end+1)
	}
	if end == 0 || end == len(s) || s[end]|0x20 != 'e' {
		return end
	}
	digits := end + 1
	if digits < len(s) && (s[digits] == '+' || s[digits] == '-') {
		digits++
	}
	if after := skipDigits(s, digits); after > digits {
		return after
	}
	return end
}

type text interface{ string | []byte }

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

func skipDigits[T text](s T, i int) int {
	for i < len(s) && isDigit(s[i]) {
		i++
	}
	return i
}

// parseNumber takes linear time. The library's parser is quadratic in the number of digits.
func parseNumber(s string) (n Number, ok bool) {
	s, n.d.Negative = cutSign(s)
	if s == "" || numeralLength(s) != len(s) {
		return Number{}, false
	}
	if len(s) <= 18 && skipDigits(s, 0) == len(s) {
		n.d.Coeff.SetInt64(digitsValue(s))
		return n.checked(0, nil)
	}
	mantissa, exponent := cutExponent(s)
	whole, fraction, _ := strings.Cut(mantissa, ".")
	digits := strings.TrimLeft(whole+fraction, "0")
	if digits == "" {
		return Number{}.padded(len(fraction)), true
	}
	exponent -= int64(len(fraction))
	if keep := precision + 1; len(digits) > keep+1 {
		// Of the remaining digits, rounding needs to know only whether any is not zero.
		sticky := "0"
		if strings.TrimLeft(digits[keep:], "0") != "" {
			sticky = "1"
		}
		exponent += int64(len(digits) - keep - 1)
		digits = digits[:keep] + sticky
	}
	if exponent > maxExponent || exponent < -maxExponent-2*precision {
		return Number{}, false
	}
	n.d.Coeff.SetString(digits, 10)
	n.d.Exponent = int32(exponent)
	return n.checked(decimal128.Round(&n.d, &n.d))
}

func cutSign(s string) (rest string, negative bool) {
	if s != "" && (s[0] == '-' || s[0] == '+') {
		return s[1:], s[0] == '-'
	}
	return s, false
}

func cutExponent(numeral string) (mantissa string, exponent int64) {
	i := strings.IndexAny(numeral, "eE")
	if i < 0 {
		return numeral, 0
	}
	digits, negative := cutSign(numeral[i+1:])
	if negative {
		return numeral[:i], -digitsValue(digits)
	}
	return numeral[:i], digitsValue(digits)
}

// digitsValue stops growing at 10^18, which every caller treats as out of range.
func digitsValue(digits string) (v int64) {
	const ceiling = 1e18
	for i := range len(digits) {
		if v >= ceiling/10 {
			return ceiling
		}
		v = v*10 + int64(digits[i]-'0')
	}
	return v
}
