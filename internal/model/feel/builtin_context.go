package feel

var contextFunctions = []definition{
	{"get value(context, key)", takes2(getValue)},
	{"get value(context, keys)", takes2(getValue)},
	{"get entries(context)", takes1(getEntries)},
	{"context(entries)", takes1(contextOf)},
	{"context put(context, key, value)", takes3(contextPut)},
	{"context put(context, keys, value)", takes3(contextPut)},
	{"context merge(contexts...)", takesItems(contextMerge)},
	// Models written for older releases of Camunda use these names.
	{"get value(m, key)", takes2(getValue)},
	{"get entries(m)", takes1(getEntries)},
	{"put(context, key, value)", takes3(contextPut)},
	{"put all(contexts...)", takesItems(contextMerge)},
}

// keyPath accepts one key, or a list of keys that leads through nested contexts.
func (m *machine) keyPath(keys Value) ([]string, bool) {
	path, ok := allOf[string](m, m.concatenate([]Value{keys}))
	return path, ok && len(path) > 0
}

func getValue(m *machine, v, keys Value) Value {
	path, ok := m.keyPath(keys)
	for _, key := range path {
		c, isContext := v.(*Context)
		if !isContext {
			return nil
		}
		v, _ = c.Get(key)
	}
	return orNull(v, ok)
}

func getEntries(m *machine, c *Context) Value {
	m.spend(3 * len(c.entries))
	list := make(List, len(c.entries))
	for i, e := range c.entries {
		list[i] = &Context{entries: []entry{{"key", e.name}, {"value", e.value}}}
	}
	return list
}

func contextOf(m *machine, list List) Value {
	pairs, ok := allOf[*Context](m, list)
	c := &Context{}
	for _, pair := range pairs {
		key, _ := pair.Get("key")
		name, isString := key.(string)
		value, hasValue := pair.Get("value")
		if !isString || !hasValue {
			return nil
		}
		m.put(c, name, value)
	}
	return orNull(c, ok)
}

func contextPut(m *machine, c *Context, keys, v Value) Value {
	if path, ok := m.keyPath(keys); ok {
		return m.putAt(c, path, v)
	}
	return nil
}

// putAt copies the contexts along path, and makes new ones where it finds anything else.
func (m *machine) putAt(c *Context, path []string, v Value) *Context {
	if len(path) > 1 {
		existing, _ := c.Get(path[0])
		inner, ok := existing.(*Context)
		if !ok {
			inner = &Context{}
		}
		m.descend()
		v = m.putAt(inner, path[1:], v)
		m.ascend()
	}
	copied := m.merge(c)
	m.put(copied, path[0], v)
	return copied
}

func contextMerge(m *machine, items List) Value {
	contexts, ok := allOf[*Context](m, items)
	return orNull(m.merge(contexts...), ok)
}

func (m *machine) merge(contexts ...*Context) *Context {
	merged := &Context{}
	for _, c := range contexts {
		for name, v := range c.All() {
			m.put(merged, name, v)
		}
	}
	return merged
}
