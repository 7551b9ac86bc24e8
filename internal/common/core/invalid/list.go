package invalid

import "errors"

// MaxErrorCount bounds the errors that are listed for one input. Further ones are
// omitted, so that a large wrong file does not produce a larger report.
const MaxErrorCount = 1000

// List collects the errors of one input. The zero value is empty.
type List struct {
	errors       []*Error
	omittedCount int
}

// Join returns the errors that are not nil as one *Error, or nil.
func Join(errs ...error) error {
	var list List
	list.Add(errs...)
	return list.Err()
}

// Add appends the errors that are not nil, and takes ownership of them.
func (l *List) Add(errs ...error) {
	for _, err := range errs {
		if err == nil {
			continue
		}
		first, ok := errors.AsType[*Error](err)
		if !ok {
			first = &Error{Message: err.Error()}
		}
		all := first.ListAll()
		keptCount := min(len(all), MaxErrorCount-len(l.errors))
		l.errors = append(l.errors, all[:keptCount]...)
		l.omittedCount += len(all) - keptCount + first.OmittedCount
		first.others, first.OmittedCount = nil, 0
	}
}

// AddElement is Add for errors in the element at index of the list named parent.
func (l *List) AddElement(parent string, index int, errs ...error) {
	l.Add(PrefixElement(parent, index, Join(errs...)))
}

// IsTruncated reports whether an error has been omitted.
func (l *List) IsTruncated() bool {
	return l.omittedCount > 0
}

// Err returns the first *Error, which carries the others, or nil. The list must
// not be used afterwards.
func (l *List) Err() error {
	if len(l.errors) == 0 {
		return nil
	}
	first := l.errors[0]
	first.OmittedCount = l.omittedCount
	if len(l.errors) > 1 {
		first.others = l.errors[1:]
	}
	return first
}

// DeleteFunc returns err without the errors for which shouldDelete is true, or nil
// if none remains. It takes ownership of err.
func DeleteFunc(err error, shouldDelete func(*Error) bool) error {
	var all, kept List
	all.Add(err)
	for _, each := range all.errors {
		if !shouldDelete(each) {
			kept.Add(each)
		}
	}
	kept.omittedCount = all.omittedCount
	return kept.Err()
}
